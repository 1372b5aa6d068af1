# Extending a source fetched its saved events again

**Found by** `tests/end_to_end/test_extended_source.py`, which failed now and then.

**Wrong guess.** That a scan by topics raced with discovery. Traces of the 3 runs of 35 that exceeded the bound had no scan at all. But under a range cap, which that test lacks,
every run had one.

| Cause | Fix | Excess events |
|---|---|---|
| The audit of a wide query chose an undeclared event of a saved contract as its reference. The filter then returned that contract's other events too | References come from other contracts, if those have at least 32 logs in the sample | At most 16,607 in 35 runs, and 8,624 in 48 runs after it |
| Under a range cap, one scan served discovery and the events of the new children, and returned those of all children | Beside a saved part, discovery is a pass of its own, and each part has its own filter | For an added factory rule: 191,920, and 4,465 after it |
| If the new contracts needed several address lists, the planner scanned where that took fewer calls | It lists them if a saved part has one of their events, unless the audit's workaround drops the addresses | With 5 addresses a filter: 197,015, and 7,806 after it |

**Cost.** Under a cap of 2,000 blocks, the test's five changes took 240 to 333 calls instead of 222 to 320. Under a cap of 100 they took 528 to 1,301 instead of 388 to 726. Each is from one run.

With 5 addresses a filter, the added rule took 460 calls instead of 309. Under a narrow range cap the calls grow with the number of lists, as behind an endpoint that requires addresses.

**Remains.** Beyond 16 lists the planner may still scan. Without that bound, an independent tester (a model) measured over 26,912 calls instead of 974 for 30 lists. The audit's samples are excess.

**Tests.** That test, with its bound for both providers, `test_added_factory_rule_is_not_fetched_by_a_scan_under_a_range_cap`,
and `test_added_children_that_need_several_address_lists_repeat_no_saved_events`.
