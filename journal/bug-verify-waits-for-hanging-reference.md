# `verify` ran for over 10 minutes beside a reference that hangs

**Found by** an independent tester (a model). The `--rpc-url` endpoint answered for headers, and never for logs or receipts.

**Cause.** The command watched only the pool's stall reason. Queries that time out have a reason of their own, which only the leader read. The first probe of `--receipts` was not watched at all.

**Fix.** The command ends once either reason has lasted for 15 s without a further block.

| Methods that hang | Before | `--rpc-url` | With `--receipts` |
|---|---|---|---|
| Logs and block receipts | 421 s, or over 900 s with `--receipts` | Exit 1 after 29 s | Exit 1 after 99 s |
| Logs | Not measured | Exit 1 after 27 s | Exit 1 after 29 s |
| Block receipts | Not measured | Exit 1 after 60 s | Exit 0 after 127 s |
| All receipts | Not measured | Exit 0 after 36 s | Exit 1 after 191 s |
| Transactions | Not measured | Exit 1 after 26 s | Exit 1 after 28 s |

By their code, the other commands' calls and loops each have a timeout. `repair`, `prune --wait` and `apply --wait` wait for as long as a leader runs and gives no reason.

**Test.** `test_reference_that_answers_only_for_headers_is_an_error`.
