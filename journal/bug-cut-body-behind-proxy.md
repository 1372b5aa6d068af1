# Behind an HTTP/1.0 proxy, a stop of the server looked like the end of an export

Found by an independent tester (a model). Behind a default nginx, a restart during a download left the PostgreSQL copy with under half of its rows
for good, `export` exited 0 with a short file, and `verify` reported false differences.

**Cause.** An HTTP/1.0 body ends with the connection. The server sent a TCP reset only when the handler itself aborted.
After SIGKILL or SIGTERM the kernel sent FIN, and the proxy added the final chunk. pyarrow accepts a stream without its end marker.

**Fix.** `begin_body` sets `SO_LINGER` to 0 before the headers, so every end of the connection is a reset. `end_body` clears
it once the kernel has the last byte; an ordinary drain is not enough, since it returns with up to 64 KiB in the process. The sink and
`verify` also require Arrow's end marker (`ExactReader`), which covers a TCP relay that turns a reset into FIN.

Spooling the export to give it a `Content-Length` was rejected: its size has no bound. Behind both an HTTP/1.0 proxy and such
a relay, CSV and NDJSON have no marker of their own, so [`export` asks for one](bug-short-export-behind-two-proxies.md).

**Cost.** Two system calls for each export.

**Tests.** `tests/end_to_end/test_cut_responses.py`, `test_sink_and_verify_reject_an_arrow_stream_without_its_end_marker`.
