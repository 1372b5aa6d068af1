# Which of two branches is right

**Problem.** A JSON-RPC response carries no weight, unlike an attestation. A node that lags, has stopped or mines alone answers like a healthy one. Five known wrong answers came from that.
This entry separates what evidence decides from what it cannot. A *pair* is an honest provider and a faulty one that give the same responses but demand different results.

Parts of cases 3 to 5 [are refused since](bug-finalized-blocks-served-in-doubt.md).

## What evidence decides

| Case | Evidence | Cost for one honest node |
|---|---|---|
| [A stopped backend answers the search for the ancestor](bug-stopped-backend-ends-deep-dispute.md) | The parent hash of the other branch's next block. That entry has what stays open | No call |
| [A reorg to a head among the backfilled blocks](bug-head-below-base-disputes-nothing.md) | The block hash of the highest stored row or record at or below that head | One row group and one header for each comparison, while it is below the stored hashes |
| A backfill has saved a stopped backend's fork | The recheck compares block hashes. Between endpoints that differ, the parent hash of the first shared block decides (`ingest/blocks/linked_branch.py`) | No call. For each differing block, about 2 log2 of the fork's length in headers from each endpoint |

The recheck at first repaired one of four forms of the last case. It ignored the block hash of a log, so a transaction that both branches had at one height passed. Without a root, it kept the fork's logs
where the right block had none. And of two headers it preferred the stored one, so an honest second endpoint repaired nothing (`test_saved_fork_repair.py`).

## 1. Every call reaches a backend on the abandoned branch

- Honest: one node. Its chain follows branch A, or is idle at its tip.
- Faulty: a gateway. The chain has reorganized to B, but until time T it sends every call to a backend that lags along A, or has stopped there.

Before T, each call has the same response from both, so no number of calls helps. If calls reach B at random with probability p, then k polls all miss it with probability (1 - p)^k.

**chainfill** serves A, since it could otherwise never serve an honest node. Any response to `latest` that shows B, a worker's too, ends the confirmations. The last one expires within 4 s, which is inside the 5 s of P4.
**Remedy:** give each node its own URL, so that each is polled.

## 2. One URL serves an old fork to every read

- Honest: one node, whose blocks f to s are those of branch A.
- Faulty: a gateway. It sends each call for a block through s to a backend that stopped at s on A. All other calls, `latest` included, go to a node whose blocks f to s are B's.

Logs, receipts and roots fit the headers in both. Hashes are opaque, so the only difference is whether the parent hash of block s + 1 is the hash of block s. Any of the N backfilled blocks can be s.
**Lower bound:** finding it with probability q takes qN headers, which is 40 million calls on a chain whose logs take 200,000.

**chainfill** sends 16 calls for `latest`, which show s if one reaches that backend, and reads every range a second time. If each call reaches the backend independently with probability p, a fork is saved and survives the recheck with
probability about p²(1 - p)^16. That is calculated, and at most 0.2%, at p = 1/9. Until the recheck reaches them, the fork's events are readable.
**Remedy:** add a second endpoint. If one of the two is honest, the recheck repairs the fork.

The block check reads every header, and compares the parent hashes (`ingest/blocks/old_forks.py`). If block s + 1 names another parent, the endpoint has that parent under its hash, and 8 more reads show the same two headers,
the fork's blocks are refused until an endpoint serves the linked ones. They are not repaired by hash, since the next read by number would restore the fork. A parent that the endpoint does not know is the pair of a chain whose hashes do not link.
The check ascends, so a fork counts as `proven` from its first block until the check has reached its last. A backfill from receipts checks 32 links ahead. For any such depth a longer fork answers alike, and only
serving nothing until the last header would exclude it.

## 3. A lagging node grows along an abandoned branch

Node X stays at head x. Node Y grows along another branch for a time T.

- Y is honest: X has stopped, and the chain has reorganized from x to Y's branch.
- X is honest: the chain is idle at x. Y lags by more than T, and replays a branch that was abandoned for x.

Timestamps are equal in both where they follow from the block numbers. The first history demands Y's blocks at some time, and the second forbids them for any T. So each rule that ever serves them
is wrong for some lag, and a rule that never does lets one stopped node end all reads.

**chainfill** refuses them until Y shows a block 30 s after the conflict. It does not wait if x is at or below the finalized block, has no later timestamp than a higher stored block, and no poll of this leader saw X leave the stored branch,
as behind one URL or after a failover. That is the same pair: X looks like a node that stopped on a fork long ago. Waiting there is possible, and would be right for a lag below 30 s.
But it would refuse finalized blocks in every term beside each such node, to cover a reorg that breaks finality and also shortens the chain by the whole finality depth.
**Remedy:** remove a node that lags or has stopped. The status shows each endpoint's head.

## 4. A fork below finality wins after it has lost

The stored branch S and a fork F below finality have both grown for over 30 s. Now F shows at most one further block, and S none.

- S's node is honest: it is between two blocks, and F is a minority fork that has just mined one.
- F's node is honest: the chain has moved to F, and S's node has stopped.

The responses differ only once S's next block is overdue. The first history recurs at every block of F, so a refusal there is one [for as long as a URL is forked](bug-slow-fork-refuses-finalized-blocks.md).
A second block of F is no proof either: F may only mine faster.

**chainfill** serves S until F has shown two blocks while S got none, and then refuses the blocks above the fork. If F wins without new blocks, or S's node lags and keeps growing, S stays served: that is case 3.
**Remedy:** remove an endpoint that has forked.

## 5. A reorg to a backfilled block, above the last stored hash

Every endpoint falls to a head h below the base. Let r be the highest block through h with a stored row or hash.

- Honest, and the stored blocks are right: the node synchronizes again, and has reached h.
- Honest too, and they are abandoned: a reorg with an ancestor from r on has left the head at h. Its blocks above r have no matching log, and no later timestamp than the stored ones above h.

If the ancestor is h itself, the responses are equal for all calls. Otherwise only the headers above r differ, and the old ones are no longer served, so they had to be fetched before the reorg.
**Lower bound:** one header for each block without a row, through the greatest depth to be recognized.

**chainfill** refuses `latest`, and keeps finalized ranges readable, as a node that synchronizes again requires. It refuses the replaced blocks once the head has reached a stored hash,
or after the next comparison once it has passed a row or has a matching log in the last 1,024 blocks above r. Comparisons are at most 3 s apart, or 60 s while another endpoint has the stored blocks. Behind a URL with several backends, the lower head also needs a later timestamp, as in case 3.
**Remedy:** none is needed once the chain grows.

## 6. All samples miss a backend

A gateway has shown head x, and a backend that is late. From time t on, 128 requests in a row and all polls show branch Y.

- Honest: the chain has reorganized to Y, and every backend has followed within the first round trip, or the late one has just done so.
- Faulty: the chain is idle at x. Y is abandoned, the late backend replays it, and gets every request from t on.

This is case 1 from t on, but the endpoint has shown that it has such a backend. **chainfill** keeps x as a candidate for 10 s if any of these holds (`_may_replay`):

- the endpoint has several backends, and one has shown a head at or below the fork within 60 s, or x was never stored;
- it has shown x again after Y, or had shown Y before x;
- a rollback has removed blocks of Y, and the endpoint has several backends or has shown a higher block of Y before.

An endpoint has several backends if it has resumed a branch after showing an ancestor, or has switched branches twice within 60 s in a way that one reorg does not explain.
At first every lower head counted, so a few shorter reorgs made one honest node wait 10 s at its next A-B-A reorg. Two such returns within a minute still do: they answer like a gateway that alternates.

The honest gateway is refused for that time too, unless Y is longer and has later timestamps that do not follow from the block numbers. A gateway that stays with the late backend for over 10 s is case 1.
Following Y after 128 responses was tried. An independent tester (a model) then got abandoned blocks in 18 of 117 reads, from a gateway that switched every 2 s, where 311ec84 served none.

## 7. A catch-up behind a gateway that splits batches

The head is over 128 blocks above the tip, and all polls and 16 samples show it.

- Honest: one node.
- Faulty: a backend has stopped at s on a fork, and gets the reads by number through s, but no poll.

This is case 2 above the tip: only the parent hash of block s + 1 differs, and any block can be s. So either the honest node's blocks are refused until all are linked, as they were for 34 s with 600 blocks at 25 calls a second, or the fork is served meanwhile.
**chainfill** refuses them, as 311ec84 did. It fetches the headers up to 1,024 blocks ahead of the logs, but both share the rate limit, so on an idle chain the refusal lasts for nearly all of the catch-up. On a growing one it ends earlier: after 55 s of 145 s in `test_head_simulation.py`, behind a provider that is barely faster than the chain.
Serving the blocks as they were linked was tried, and gave abandoned blocks in 7 of 55 reads.
`latest` itself needs the logs of all blocks, so no rule can return it sooner than the rate allows. After a failover and a reorg of 157 blocks at 30 calls a second, it took 21 s, in which the provider served about 620 calls.

## 8. A longer branch appears while a backend is still below the old head

- Honest: two backends. The prompt one has reorganized from X to the longer Y, and the other is late.
- Faulty: three. The prompt one is idle at X, which has replaced the longer Y before any poll saw Y. The second replays Y, and the third is later still.

The responses are the same until a backend leaves Y or X. Waiting for that refuses `latest` for the whole delay of the honest gateway's backend.
**chainfill** waits. A rule that followed Y at once was removed, since 311ec84 refused the faulty gateway.

## 9. An idle chain beside a stopped node

X stays at x. Y grows to at least 32 blocks above x, and then stays there too. Both are still shown 30 s after x.

- Y is honest: X has stopped, and the chain is idle. The fault campaign did this by pausing its chain, and now first lets it grow until a new block is served. Of two such seeds, 311ec84 refused one.
- X is honest: a reorg has shortened the chain by at least 32 blocks, and it has been idle since. Y has replayed the old blocks, and then stopped.

No later response differs, so a refusal is for good. **chainfill** refuses the blocks above the fork until the chain grows, as 311ec84 did. It follows Y at once if Y's `finalized` tag is above x.
**Remedy:** remove the stopped node.

## A first poll that hangs

This one is a stall. A new leader has a prompt endpoint at the stored tip, and one that has not answered yet.

- The prompt one is honest, and the other hangs.
- The other is honest but slow, and will show a reorg. The prompt one has stopped on the abandoned tip.

They are equal until the call ends, since the prompt one may also replay the abandoned branch. So chainfill waits for the timeouts, 21 s, unless the endpoint was already silent under the last leader.
Ending the wait at a new block served abandoned blocks in 27 of 120 reads beside a right endpoint with 4 s of latency, and ending it after 5 s in 16 of 103. With the full wait it was 0 of 90.
[A wait of 5 s served abandoned blocks](bug-hanging-endpoint-holds-up-the-head.md). An empty store always waits, since it has no stored hash by which to notice another history.

| Further evidence that was considered | Why it decides nothing |
|---|---|
| The endpoint was prompt under the last leader | It can become slow while no leader runs, together with the reorg |
| Two prompt endpoints agree | Both can be behind the same stopped node |
| The prompt head's timestamp is under a second old, so no reorg can have abandoned it 5 s ago | A node that mines alone has such timestamps too, and no answer may depend on a clock |
| `apply` keeps the process, so the new term could inherit its polls | It would be as right as a running leader, but it would serve what is refused today, to shorten a refusal that needs the hang to begin within seconds of the `apply` |

One case was no pair. A new leader forgot that an endpoint was silent until its own poll had hung for 5 s, so a second failover or `apply` in that time waited 21 s again. The mark now lasts until the endpoint answers,
which is what a leader that had kept running would know (`test_endpoint_stays_silent_across_short_terms_until_it_answers`).

**Remedy:** remove the endpoint.

**Tests.** `test_deep_reorg_evidence.py`, `test_saved_fork_repair.py`. The pairs are expected failures in `test_stopped_backend_limits.py`, `test_follower.py`, `test_overruled_forks.py` and `test_head_delays.py`.
