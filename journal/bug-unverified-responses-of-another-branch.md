# Responses of another branch escaped verification

**Found by** an independent tester (a model), in three ways. Each left abandoned events below finality.

| Cause | Fix |
|---|---|
| A verified hash stayed verified after a rollback had abandoned it | It holds for one branch epoch, and only through the base at that time |
| Two filters vouched for each other by a shared block, which says nothing about a fork above it | Removed |
| A block that was repeated after a passed check needed no verification, although another backend had passed the check | Removed |

The verification itself read by number, so a stopped backend could confirm its own logs. It now has an
[anchor](bug-abandoned-tip-finalized-after-downtime.md), as have the leader's other reads of finalized headers.

**Cost.** One header for each response that no other response spans. Where events are sparse under a range cap, that is one for each response with a log.

**Tests.** `test_workers_do_not_save_the_logs_of_a_backend_on_the_abandoned_branch`, and two in `tests/rpc/test_hash_links.py`. Those replace two
tests that required the exemptions.
