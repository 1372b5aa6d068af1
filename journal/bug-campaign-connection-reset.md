# A campaign run ended with a connection reset

**Found by** the provider fault campaign, seed 664000199. It was taken for a crash.

**Cause.** No process ends. The seed draws logs without timestamps, and then moves the only endpoint to another network. The campaign
exported the saved prefix during that stall. The export needs headers that no endpoint can serve, so the API waited for its `timeout`
and then aborted it, or answered 503 if it had sent nothing. Both are the documented behaviour.

**Fix.** While the endpoint may be on another network, the campaign compares the prefix only through `timestamp_frontier`. It compares
the whole chain after the fault has ended, as before.

**Test.** `python benchmarks/provider_faults.py --runs 1 --seed 664000199`.
