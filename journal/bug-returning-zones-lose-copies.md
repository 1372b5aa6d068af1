# All copies ended up in one zone while every replica was healthy

**Found by** two independent testers (models). Two of three zones started late, or paused for 70 s. All three copies were then in the third, the returning zones' copies were deleted as surplus, and the status showed nothing.

**Cause.** "Complete" meant three confirmed copies. Zones were a goal of rebalancing, which does not run during a backfill. The write quorum counted only the zones of nodes that had registered.

**Fix.** An object is complete only in as many failure domains as the available nodes allow, and in two if the cluster has two. Any other one is under-replicated, makes the nodes of its missing zones unhealthy, and is spread in the same
pass as the repairs, those in one zone first. No deletion, drain, eviction or move lowers that number. A peer that has not started counts as a zone for the write quorum.

**What failed.** The first version checked a drain's planned targets as a whole. The simulation's new check showed that one of two transfers can fail, and the other then displaces a zone's last copy. A drain now moves one copy of an object at a time.

An independent tester (a model) then found that such a drain never ended after one failed transfer: a failed target ranks last, so the planner chose another zone and refused its own choice. It now returns to the zone that is needed.

**Two zones.** Requiring both would stop all writes when the only node of one fails, and `drain` refuses below three nodes. So a write waits 3 s for the second zone instead of 0.25 s, and otherwise goes on as under-replicated.
After such a timeout no write waits for a minute.

**Cost.** With two or more peers that have never started, nothing is written until a second zone is up. A hanging second zone of two delays one write a minute in each process by up to 6 s.

**Test.** `tests/storage/test_zones.py`, and `check_domains` in `tests/coordinator/test_replication_simulation.py`.
