# A chain id alone selected the timestamp rules

**Found by** a review of the documented limits, and shown by `tests/end_to_end/test_chain_assumptions.py`. With logs that lack timestamps, a network that used
Base's id got a derived timestamp that was 1 s off. One with Avalanche's id had a block with an earlier timestamp, which a time filter missed with HTTP 200.

**Cause.** A minimum block time and the order of timestamps are consensus rules of certain networks. Any private network can take their ids.

**Fix.** The rules apply only once block 0 has been fetched, beside an anchor, and has that network's hash. The hash is in the commit log, since the readers need it too.
Until then, and on any other network, each header is fetched, and a time filter waits for them. Timestamps that an earlier release derived on another
network are fetched again, with a rollback. On a store of f1caf36 with the wrong timestamp above, the upgrade corrected it.

The hashes are from The Graph's networks registry and go-ethereum. All but those of Arbitrum Nova, Amoy, Holesky and Base Sepolia were compared with a second public source.
No real endpoint was asked. A wrong entry would only cost calls.

**Cost.** One request. An endpoint that lacks block 0 gets no rule: 66 to 69% of the headers instead of 0.03% in [the measurements](timestamps.md).

**A fork of a known network**, such as a development node that forks it, has the same block 0 and may break the rules above its fork point.

- No bound helps. Take an honest chain and a copy with one other timestamp. They differ only in the hashes from that block on, which mean nothing to an indexer that knows
  neither chain, and in that one header. So telling them apart takes the header of every block with an event, and so does ruling out one early timestamp.
  With `k` samples among `n` derived blocks, one wrong block is found with probability `k / n`: 4 in 32,768 for a full page.
- A later known hash proves the rules only below its block. Every block after the release would need its header, as would every block of the time filters there.

So by default no rule applies: each timestamp comes from its header, and a time filter waits for all that it may need. Only the operator knows that a URL serves the
public network, and says so with `timestamp_rules = true`.

**Cost of that default**, where logs lack timestamps. At 100 calls a second, 40 million blocks with events in two thirds of them take 3 days (extrapolated), during which a wide
time filter is refused. That is why it was first rejected, and why the rules were not deleted. Timestamps that are already derived on a known network stay, since
discarding them at the upgrade would refuse the whole history for as long. `verify` finds the wrong ones.

**Tests.** `test_timestamp_that_breaks_the_rule_of_its_chain_id_is_exact`, `test_time_filter_is_exact_or_refused_if_a_listed_chain_has_a_decreasing_timestamp`
and `test_derived_timestamps_are_kept_only_on_the_known_network`.
