# Two testers' scripts whose set-up began to fail

Both had passed at 850cc974, so each looked like a regression. Neither trace showed one then, but [the second was](bug-old-fork-disputes-a-handover.md).

## No merge within 45 s of a backup

The script backs up a chain as soon as it is live, and then waits for a merge. That failed in 5 of 6 runs.

| One run each | Last segment of the backfill | Live | Merge |
|---|---|---|---|
| 850cc974 | 40.7 s | 50.9 s | 60.9 s |
| Now | 34.9 s | 48.6 s | 54.3 s |

The merge comes 20 s after the last segment in both. The backfill now ends sooner, and the recheck lasts longer after it. So the merge falls into the first backup, before the script starts to wait.
With a `repair` of one block to produce the new segment, the script is right.

## Finalized blocks refused beside a stopped backend

Half of the calls reach a backend that has stopped on a fork 1,000 blocks below the head, and the chain is idle. The script tolerates a backfill that does not end, but not a refused read. It makes 24 trials, so a rare refusal fails it.

| Trials | Read | Backfill unfinished after 9 to 12 s | Read refused for 8 s or more |
|---|---|---|---|
| 850cc974, 40 | 34 | 6 | 0 |
| Now, 99 | 85 | 11 | 3 |

That difference may be chance, and it may not. In the three refusals, the `finalized` tag was still that of the stopped backend. In a run of the script itself, the fork disputed finalized blocks for over 30 s.
Both follow from a stopped backend that shares a URL, which docs/known-issues.md lists. No answer was wrong.
