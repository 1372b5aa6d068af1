# Weights by method

## Problem

The rate limiter counted calls. Alchemy limits throughput units, of which block receipts take 500, `eth_getLogs` 60 and a header 20.
So the limit in calls moves 25-fold with the mix of methods, and each change of the mix looks like a new limit.

## Measurement

`measure_phases` in tests/rpc/test_method_weights.py drives the pool in virtual time against a token bucket of 3,000 units a second.
After 30 s of `eth_getLogs`, the method changes every 5 s for a minute.

| Weights | Share of the limit used | Worst phase | Refused calls |
|---|---|---|---|
| Equal | 43% | 4% | 15 |
| Alchemy's | 101% (the bucket starts partly full) | 95% | 2 |

## Decisions

- **The unit is one `eth_getLogs` call,** not the provider's own. The floor, the limiter's constants and the rates that earlier
  releases saved are all in that unit, and endpoints of different providers can be summed.
- **A configured `max_requests_per_second` still counts calls.** Pacing it by weight would have cut the receipts of an existing config at
  Alchemy to an eighth. I considered two clocks, one for calls and one for weight. The learner would then start from a rate that
  the other clock hides, and its first estimates would be 8 times too high. It was not built.
- **A permit is charged by the method that its request names, and corrected by its report.** A batch with an anchor has two methods.
- **Presets exist only where the provider's own price list could be read:** Alchemy and Infura. The figures for QuickNode and dRPC that I
  found were second-hand, and equal for the methods that matter.
