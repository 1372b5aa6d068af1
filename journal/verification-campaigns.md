# Campaigns of the new verification

`benchmarks/provider_faults.py` with fresh seeds, on 32 cores that also ran the test suite, at a load of 35 to over 100. Some timeouts may be due to that.

| Commit | Option | First seed | Runs | Right or rightly stalled | Wrong digests | Wrongly stalled | Failed |
|---|---|---|---|---|---|---|---|
| 4def9363 | | 487084695 | 100 | 94 | 0 | 6 | 0 |
| 67647c1e | `--verified` | 339173168 | 40 | 40 | 0 | 0 | 0 |
| 67647c1e | `--rare` | 2221394 | 24 | 24 | 0 | 0 | 0 |
| 36cde660 | | 474894755 | 500 | 489 | 4 | 6 | 1 |
| 36cde660 | `--head` | 181625185 | 100 | 96 | 0 | 1 | 3 |
| 36cde660 | `--rare` | 837440888 | 100 | 98 | 0 | 2 | 0 |
| bc31e413, stopped after 330 s | | 511405376 | Up to 120 | Not counted | 2 | 4 | 0 |

The last batch of 311ec84's source had 1 wrong digest and 4 stalls in 500 runs, so admission was worse than the audit at that point.

| Seed | Outcome | State |
|---|---|---|
| 474894885, 474895045 | Pruned contracts were admitted | Fixed: [endpoint-admission.md](endpoint-admission.md) |
| 474894802 | Wide ranges lost logs, since their witnesses came from an equally lossy window | Fixed: 5 of 5 runs are right |
| 474894866, 511405426, 511405446 | 1 to 137 events near the head were missing. Each chain has system logs that queries with an address omit; the last has no random fault | **Open**, not traced, and probably a regression of the proof of new blocks |
| 474894769 | Skipped numbers with unlinked parents counted as pruned headers | Open, and it does not end by itself. The reason names `history_start_block` |
| 487084739, 474894844, 474895022, 474895041, 181625268 | Still backfilling after 200 s and 64,000 to 326,000 calls. The first read single blocks | Open |
| 487084788, 474894918, 474895171; `--rare` 837440918, 837440924 | No progress for 40 s | Open |
| 511405384, 511405401, 511405449, 511405463 | Stalled, or still backfilling after 200 s | Open |
| 474895047 | The API reset a connection | Not traced |
| 181625192, 181625240, 181625249 | `stale_head` for an export below the watermark, beside a stuck node | Fixed by [the new fork choice](fork-choice.md): one run each is right, as is 181625268 |

Found by reading: a shape test without enough witnesses still admits the shape, and a range is tested on only one of the endpoints that served it.

The redesign did not shrink the source. `ingest/audit` and six modules of the head are gone, but admission kept sampling and statistics for chains without a root or receipts.
With the new features, `src` grew from 84,300 to about 94,000 lines.

## After the budget and the block tree

311ec84 serves both holes of [admission-budget.md](admission-budget.md#the-price) wrong for the rows' 300 s (three seeds), so the loss is against the unreleased 8fc33a01 only. Testing every gap cost 0.22 to 0.56 of the floor on honest bursty chains.

Seed 522245383 lost two thirds of its events in 7 of 65 runs. Scans omitted half of the blocks, and a scan's first proven range was block 0 alone. So its listed window was that block, and the other comparison covered 8 dense blocks.
A scan with few served blocks is now compared with a list of addresses over 64 blocks: 56 of 56 runs are right. The first fix still drew that window from the served blocks, and changed nothing.

| Commit | Option | First seed | Runs | Wrong digests | Wrongly stalled or failed |
|---|---|---|---|---|---|
| f9de1427 | | 789465123 | 200 | 1, fixed | 1, fixed |
| 58ec9e5a | `--head` | 885048458 | 60 | 0 | 21: the new follower waited for a block beside a stopped node |
| e0030b3b | `--head` | 452368529 | 40 | 0 | 0 |
| abb98527 | | 522245356 | 150 | 1, fixed | 0 |
| e6dd9e61 | `--head` | 232553743 | 24 | 0 | 0 |
| e6dd9e61 | | 165375748 | 120 | 1, open | 2, open: 165375829, 165375841 |

[endpoint-admission.md](endpoint-admission.md#campaigns-during-the-review) has three more batches. The seeds with system logs in the first table are [fixed](proving-new-blocks.md).

**Seed 165375787**, since [fixed](caps-that-begin-late.md), at e6dd9e61, lacked events in 11 of 15 runs. It was right in 4 of 4 at 8fc33a01 and at 311ec84, so it is a regression. Hidden caps of 1,865 and then 1,000 logs, in the order of the contracts,
begin at calls 224 and 476. It stayed without the exemption for filled hints (10 of 12) and without admission's allowance (9 of 12).
Wrong runs of 4, by commit: none at 28000394 and 745de996, one at f05102c9 and 148ba873, three at cc28c6e4, none at 27c75086, and four at e2460d97.

## The open stalls, run again

One run each, on a loaded machine, at 51a2d703. The last three ran again with a timeout of 25 s, since their first failures left no logs.

| Seed | Result |
|---|---|
| 165375829, 165375841 | Right. No cause of the earlier stalls was found |
| 474895022, 474895047, 1013493788 | Right, but slow: 138,000, 40,000 and 135,000 calls |
| 1013493807 | Stalls while half of the backends lag by 36,000 blocks, which passes for a trailing log index. Exact once that ends |
| 118393511 | Advances too slowly, and names a block whose reads differ without a root. Exact once the faults end |
| 143989466 | An outage leads to single blocks, whose reads of 64 never succeeded beside a pruned backend. A failed read is now shortened, which a scenario row shows. The seed now advances, but only to block 203 in 200 s, since the workaround itself outlasts the outage |

That row also showed a wrong answer: single blocks lost their system logs, since the query was compared with the receipts only by count.

## With derived data and the count ledger

On a machine at a load of 25 to 110. No run had a wrong digest.

| Options | Seeds | Right | Rightly stalled | Wrongly stalled |
|---|---|---|---|---|
| None, at ecca6f90 | 965310220 to 965310279 | 48 | 11 | 965310252, which stalls at 311ec84 too |
| `--head` | 313079710 to 313079749 | 40 | 0 | None |
| `--rare` | 108225456 to 108225485 | 25 | 5 | None |
| None, at c27948d0, after the last change | 233017437 to 233017556 | 102 | 14 | 233017438, 233017472, 233017478 and 233017523, not traced |

The promise checker with `--derived` at c27948d0 had no violation in 198,492 answers, with 106 faults and 167 reorgs. It answered only 13% of the head probes, and whether the load or the faults explain that is not known.
