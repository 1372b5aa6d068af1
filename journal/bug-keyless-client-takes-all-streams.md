# One keyless WebSocket took all streams of a process

**Found by** an independent tester (a model). With `public = true`, one socket made 20,000 subscriptions, and a key without any stream then got 503.

**Cause.** Keys have a quota of streams, and addresses had none.

**Fix.** With `public`, an address gets 90% of the streams that the other clients leave. A key's quota of 100 would not do, since one address may be a proxy for all users.

**Cost.** Behind such a proxy a process serves 18,000 keyless streams instead of 20,000. A client with five addresses can still take them all; only keys prevent that.

**Test.** `tests/api/test_slow_and_keyless_clients.py::test_keyless_client_of_a_public_server_leaves_streams_for_others`.
