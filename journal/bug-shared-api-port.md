# Two deployments shared one API port

Found by an independent tester (a model). Started together with one `--port`, both ran and answered in turn.

**Cause.** The supervisor tested the port and closed it, seconds before the API processes bound it with `SO_REUSEPORT`. The same gap opened whenever they restarted.

**Fix.** The supervisor keeps the socket of its test. It stops listening and allows only `SO_REUSEPORT` sockets beside it, which another supervisor's test is not.
A lock named after the address was rejected: it would not see that `0.0.0.0` includes `127.0.0.1`.

**Test.** `test_port_stays_reserved_while_no_api_process_listens`.
