# Faults that repeat identically, in the campaign

**Problem.** 650 runs of the provider fault campaign were exact, yet situations from public bug reports gave wrong data or stalled.
The simulator's faults were those that the indexer was written for, and most were random, so a repeated request exposed them.

## One rule instead of a setting for each report

Selective pruning, system logs, and faults of a range's start, its width, or its numbers of addresses and topics are all one rule: these
logs, on these routes, for filters of this shape (`log_faults`). It applies before the result cap, since a refusal for too many results would
reveal the omitted logs. Blooms are computed only on request: otherwise each header would need a Keccak hash for every address and topic.

## Judging a stall

The campaign used to remove the faults of a run that did not finish, and to call it slow. That cannot judge a fault that stays. Each fault now says
whether it blocks an endpoint, and a stall is right only if all endpoints are blocked, the status gives a reason, the saved prefix is exact, and
the run finishes once the faults are removed. Two restrictions keep the expected outcome defined:

- A fault reserves the settings that would remove the only route that shows it. Selective pruning is never drawn with zero blooms.
- A consistent omission affects at least 5% of the logs in its range, on a chain of at least 10,000 events. Rarer ones are for `verify`.

Where two numberings of a block are right, the digest ignores the indexes and still checks the order.

## Does it find anything?

On version 0.1.0, 40 seeds without sudden faults gave 10 wrong digests and 6 wrong stalls. Two kinds found nothing at first:

| Kind | Why | Afterwards |
|---|---|---|
| A cut start with logs of the first block | Two runs only, on chains where many blocks have no log | With five times the events, 6 wrong digests in 24 runs of three kinds |
| Pruned headers | The second endpoint served everything | It now has only the old blocks: 5 wrong stalls in 24 runs |

A run took 22 s on average, and 11 to 17 CPU seconds by a partial sample, over 80 runs of which 31 failed, on a busy 32-core AMD EPYC virtual machine.
