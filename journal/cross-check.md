# Comparing a new endpoint's ranges with another endpoint

## The problem

With two endpoints, one of which omits a rare log between two others, the range proof accepts the faulty response: it proves the span from
its first log to its last. Only admission's samples, or an overlap with the other endpoint's response, could notice it before the recheck.
In the `second_endpoint_rare_*` and `second_endpoint_system_logs` rows, seeds 1 to 4 served wrong events first in 6, 11, 17 and 10 of 28 cases.
311ec84 had been exact in some of those, by the luck of its larger audit.

## Options

| Option | Result |
|---|---|
| More samples in admission | Not built. One hidden block among N takes N/2 headers, and a system log shows in no header |
| Second votes on gaps from the other endpoint | Already so. The omitted log lies inside a span, where no vote is taken |
| Repeat every range on another endpoint | That is `required_assurance = "rechecked"`, at twice the calls |
| **Repeat the ranges of an endpoint on probation** | Chosen. All those cases are exact with seeds 1 to 4, except two versions of a log without a root, which stall |

An endpoint is on probation for its first 64 responses with logs, and while its omissions may exceed 3% of its responses. So two sound endpoints
cost at most about 128 more calls for each leader, and one endpoint costs none. A block for which the second endpoint shows another log is read by
every route of both, and `settle_block` decides, as in the recheck. The range then gets the settled logs.

A second endpoint that is unhealthy, lacks the blocks or takes over 10 s for a permit or 4 s for a query is left out, so it can't stall the first.

## Wrong guesses

- Fetching a corrected range again from the other endpoint. A second vote of the faulty one then conflicts with it, and the proof restarts without end.
- One pause for both directions. The faulty endpoint's slow admission then ended the checks of its own ranges.
- Judging probation alone. The retries of an undecided block were 64 responses, after which the wrong version was served.

## What remains

- An omission that is rarer than one in 64 responses probably escapes probation. The recheck finds it.
- Only a log that the second endpoint shows starts a settlement, since a pruned one lacks all of them. A false log is left to the recheck.
