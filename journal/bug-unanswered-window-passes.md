# A catch-up passed its audit if the audit's windows got no answer

**Found by** an independent tester (a model).

**Symptom.** Queries with an address omitted logs, and those without one hung. The chain went live without 232 events, on 4 of 4 chains.
An endpoint that refused those queries with an error lost events in the same way.

**Cause.** A window without a response counted as a window without logs. The remaining route kept the address, and so shared the fault.

**Fix.** Unless every unfiltered window is answered, `BlockSample` reads random headers in each quarter of the range, and the receipts of those whose bloom matches.
The range is not accepted if the headers fail. Nor is it if more blooms have one of the filter's addresses than chance explains, while neither receipts nor a query
for that address show a log. A bloom's topics decide nothing there: the contract may have emitted another event, and another contract this one.

The first version had two faults, which an independent tester (a model) found. It took a block with any served log for complete, so a busy contract hid a quiet one in the same filter.
It now compares each address. And it stalled forever on failed transactions that have bloom bits and no receipt. Blooms now count only if the endpoint serves no receipt at all.
Such transactions still stall an endpoint without receipts, whose answers equal those of one that omits their logs.

**Wrong guess.** An earlier attempt with 32 blocks for each window was dropped because the chain then sent over 10,000 calls. On a mock, nearly all such calls are the
workaround itself: no range query works, so each block is read from its receipts.

**Cost.** 64 to 1,024 headers and up to 32 blocks' receipts for each such range, also behind an honest endpoint that requires an address.
With hanging queries the diagnosis takes about 80 s, since it tries them as a workaround.

**Remains.** It is a sample, so [a fault of few blocks](bug-faults-between-samples.md) passes. So does any fault if the endpoint has neither blooms nor receipts:
its answers are then those of an honest node on a chain without those logs.

**Tests.** In `tests/ingest/test_catch_up.py`: `test_address_filter_that_omits_logs_is_found_if_wider_queries_hang`, `..._are_refused`,
`test_catch_up_that_only_blooms_can_check_stalls_while_they_show_omitted_logs`, `test_omitted_quiet_contract_is_found_beside_a_busy_one`,
`test_failed_transactions_with_bloom_bits_do_not_stall_a_sample_of_blocks`.
