# A leader that lost its large requests kept its chain

**Found by** an independent tester (a model). The leader's machine dropped packets of over 1,200 bytes to the provider, as behind a path MTU black hole. Queries with 60 addresses timed out, and the chain stalled beside healthy peers.

**Cause.** The probes that compare a stale leader with its peers were two short requests, so the leader seemed as fast as they.

**Fix.** The second request is padded with 2 KiB of JSON whitespace. It needs no further call, and every server parses it as before.

Sending the chain's real query was the other option. Its cost differs by provider and block, and a provider that hangs on it would hang for the peers too, which shows nothing.

**Cost.** 2 KiB for each probe, which are made only while a head is stale.

**Checked.** In the tester's script the watermark trailed by 5 blocks after 5 s, and by at most one from the 10th second on.

**Test.** `tests/coordinator/test_probe_size.py`.
