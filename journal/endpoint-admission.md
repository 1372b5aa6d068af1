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

`ingest/admission` has about 2,400 lines. The aim was 1,000. About half of the excess is the defence against backends that differ,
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
above the pruned ones, and its report admitted them all (2 of 32 runs). A report now names the finding that it has assumed, and counts only while one as high exists.
