# A TLS error could end the sink

**Found by** an independent tester (a model). Behind a TLS proxy whose indexer was down, the sink exited in 2 of 4 runs.

**Cause.** The poll for new chains ignored only `ApiRequestError`. A TLS error or an unreachable host during a request is a plain `OSError`.

**Fix.** A TLS error is an `ApiRequestError` for every command, and the poll ignores `OSError`, as the followers do. No cost.

**Test.** `test_broken_tls_record_is_an_error_that_the_sink_retries`, which injects the error.
