# Call reports as a closed union

**Problem.** `CallReport` was one struct with 46 optional fields. It carried the outcome of a permit, the end of a probe and about twenty unrelated
facts. Callers passed them as `**findings: Any`, so no type was checked. Some fields changed the meaning of others: `unconfirmed_blocks` with and
without `omission_count`, `lowest_reference_log` with and without a permit.

| Option | Result |
|---|---|
| One message type for each fact | Not built. A truncation and its contradiction would be two messages, and the pool could grant a permit between them |
| Three reports, of which one has a tuple of observations | Chosen. `ExchangeReport` has 26 fields, `ProbeReport` 5 and `ObservationReport` 3; `Observation` is a union of 21 types |

`ExchangeReport` stays flat, since several callers overwrite its fields while the exchange lasts. The protocol version rose with the messages.

**What went wrong.** `report(log_count=0)` had meant nothing, and its first translation counted an empty response as one with logs, which would have
raised an endpoint's trust. Reading the diff found it at three call sites. Two tests that spied on the keyword arguments timed out instead of failing at once.
