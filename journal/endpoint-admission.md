# Admission of endpoints on positive evidence

This replaces the audit ([audit.md](audit.md), [audit-budget.md](audit-budget.md), [bloom-search.md](bloom-search.md)).

## The problem

The audit guessed completeness from nonces, state roots, contract code, bloom statistics and the texts of errors. A pruned Erigon node
answers filtered queries with `[]`, and all other routes with an error that no pattern knew. The audit took each refusal for "no information",
passed the node, and the chain went live with 372 of 977 events. Each such case had got code of its own: 4,495 lines in all.

## The design

- A sampled block gets a set of *defects*: it fails its root, its bloom shows more, it has no or too few receipts, or its logs are refused.
  The text of a refusal is never read.
- Honest chains show every one of these. So a defect counts only against *controls*: newer blocks of the same endpoint, compared by Fisher's
  exact test on 8, 64 and then 512 blocks a side. A defect that all samples have is remembered and ignored.
- A query shape passes when it returns *witnesses*, logs that another route has shown. An omission that repeats leads down a fixed list of
  other queries, each tested on the same witness. The finding keeps the failing query, which is how it expires.
- The probe starts at the lowest block that a waiting task needs.

`ingest/admission` had about 2,400 lines then. The aim was 1,000. About half of the excess is the defence against backends that differ,
where every trial has to be repeated and compared with a control, and the rest is the search for a trailing log index and for gaps.

## Options and wrong guesses

| Choice | What happened |
|---|---|
| Any `Mismatch` in old blocks is pruning | It stalled a chain whose root is usable only since some block. Now a run in which every block fails only by its root, and a bloom is exact, counts as another encoding |
| Admit an endpoint without old headers if its old logs look dense | That is what let selective pruning through. The two providers answer alike: one has never had logs of the contract below its first header, the other has pruned them. It stalls now, and `history_start_block` decides. An honest node of this kind needed no setting before |
| Compare a suspect block with the blocks below it | A hole is found at its lower end, so all of those were clean. The neighbours alternate between both sides |
| Tell a shard's boundary from a limit on the width by a second log | A limit that hits a third of the blocks spared that log, and 2 events were lost until the recheck. The same log is tried first, and a log that is missing between others is never a boundary |
| A response of 16 logs or more may always be capped | The search then accepted twice the true width, since half of that range passes. A count well below the largest response's is no cap |
| Admit 1.5 times a tested width | It admitted 150 blocks where 100 was the limit. Only a filter that is too dense for a wider test gets that margin |
| A hidden cap that drops inner logs, taken for a limit on ranges | Four findings in a row, each fetching everything again, and once a repair that could not finish. Failing ranges that all have one count are a cap now: 1,400 to 1,550 calls, against 7,800 |
| Extra bloom bits are a defect | A mock with invented blooms had them everywhere but in block 0, which made it look like a syncing node. They count once one bloom has been exact, or if the block has no log at all |
| Sample only blocks with transactions | On a chain that starts sparse, no sample lay in the refused history. A refused window is a sample too |
| Read the control for missing receipts after the suspect block | The reader of receipts backs off after failures at the head, so the control failed too, and a trailing index passed |
| Read every header above the last log | 1 call a block without state roots. Now 2,048 at each end: a million empty blocks take 7,552 calls, where state roots allowed under 2,500. An index that ends in the middle of a longer run without logs is left to the recheck |
| Let a contradiction queue its block for a new fetch | The fetch replaced rows that verification had just repaired. Only a block that nobody can repair is queued |
| One filter for each topic, under a limit of one topic | With half of all responses empty at random, campaign seed 970001372 took 291,176 calls and did not finish. Where all logs of a capped range fit one response, the topic condition is dropped |
| Test a shape with the rarest event of each of 24 blocks | On a busy chain the filter matched each topic at each address, up to 10,000 logs a test. Quiet addresses come first now, and 12 blocks suffice where more would be large. A later probe ends a window early in a burst |
| Check every gap with the last log that the search of the index finds | 2.85 calls for an empty range, against a limit of 2.7. Deep in the admitted history only the search remains |

## Cost

`benchmarks/provider_faults.py --honest --runs 6 --seed 100`, one run of each version: a median of 96 calls for admission, against 207 for the audit.
Most of these chains are sparse, and most of those calls are headers. On a busy chain it takes at most 60 (tests/ingest/test_admission.py).

## What remains undecided within the budget

- A contract with logs in a share p of the blocks, pruned silently while all other blocks keep their receipts: any test needs about 1/p headers.
  Admission spends them down to p = 1/64. The block check reads the rest.
- One block whose logs and receipts are both gone, on a chain without a root: a failed transaction with bloom bits and no receipt answers alike.

## Empty windows admitted a pruned endpoint

Campaign seed 474894885 has a head that is far denser than its history. The windows were sized by the head, so the old ones had one block and no log, and only the newest
block was verified. An endpoint that had pruned half of the contracts was admitted in 7 of 16 runs. The old windows now grow to 16 and 256 blocks while most are empty: 0 of 16.
The first guess, that a backend's errors erased a confirmed defect, was wrong.

## A probe outlived its finding

In seed 474895045 an endpoint's head fell while it was found to be pruned, so the leader dropped all that it knew about it. A probe that had begun before examined only the blocks
above the pruned ones, and its report admitted them all (2 of 32 runs). Reports of shapes had the same race. Both now carry the endpoint's *epoch*, which every finding, restore and
change of the URL or the sources replaces. It is random, since a counter repeats after a restore.

## A review's findings

Made by a model that had not written the code. [admission-budget.md](admission-budget.md) has the later costs.

| Fault | Fix |
|---|---|
| A test without a witness or a response admitted its shape | It is tried three times, with shorter lists and narrower ranges. Then the range passes, since a chain may have no log, but the test is repeated with each sample and with a task's first logs |
| Of a range's endpoints only one was tested, and a sampled query hid a wider one | Each endpoint gets its own plan |
| On a sparse chain the windows were as wide as the query, and a width passed with one witness | They keep the trusted width, and grow in number until 12 blocks have logs. The tested range grows with them |
| Seed 568501001 lost 5% of its events in 1 of 2 runs: 24 rare witnesses miss such a fault in 3 of 10 tests | New lists are also tested with all frequent events of a window of 200 logs |
| Seed 789465271 lost events in 2 of 4 runs: malformed logs did not count towards a hidden cap, and voided every witness of their blocks | They count, and void only their own contract |
| A fault of 1 response in 10 passed 32 trials, and became `max_range = 3` | A query passes after the trials in which the faulty one fails 12 times |
| Seeds 511405401 and 789465141 took a shard's boundary for ever smaller range limits, because a refusal of the control counted as a failure | A short range across the edge decides first |
| Seeds 474894844 and 143989451: in an outage of 2 s every other query fails too, so single blocks were read for good | The search waits for a known log and runs again. A last resort whose query always failed expires once a quarter of its trials pass |
| Seeds 373170469 and 373170479: beside a cap of inner logs no failure was allowed, so responses that were empty by chance ruled out every workaround | An empty response is repeated if the query has other logs: 12,507 calls instead of 371,157 |
| Seed 373170440: all requests with an unknown error waited for a limit search, whose trials hung for up to 10 s | Those trials are hedged, and admission runs four of its own at once |
| Seed 1013493829: a later log was sought only below the head of the slowest backend, where a sparse history has none | The highest known log is requested too |
| Seed 118393563 lost 30% of its events, a regression of the budget: scans omitted logs, and only a scan's first test compared it with a list of addresses | Every test of a scan does, and the first also lists the addresses of an unfiltered window |
| An index that trailed far got the last resort at once: over 60,000 calls | It waits 60 s like any other: 8,084 calls |
| Seed 474894769 skips numbers and has no parent links, which passed for pruned headers | If recent headers show both, a header within three times their longest run counts |

Retrying each block of a window of single blocks gained nothing where half of the backends were pruned (92 s against 79 s), and was removed.

**Undecidable.** At the head of that last chain, a skipped number and a block that the node lacks answer alike: no header, and a next block whose parent nobody has.
The head waits there until the number is finalized.

## Campaigns during the review

Four jobs on a shared machine at a load of 30 to 60.

| First seed | Runs | Wrong digests | Wrongly stalled |
|---|---|---|---|
| 373170388 | 100 | 0 | 5: three are fixed, and two read a receipt for each transaction at the head |
| 1013493746 | 100 | 0 | 3: 1013493829 has a fix; 1013493788 (75% empty responses) and 1013493807 (a stuck `finalized` tag) are open |
| 118393504 | Over 60, then stopped | 1, fixed | 1: 118393511, where malformed logs make two honest endpoints differ |

Seed 143989466 still gets the last resort after an outage, and then stalls at a backend that is pruned. Seed 474895022 stalls in the range proof.
