# A machine that was lost during its etcd rejoin blocked every later rejoin

**Found by** an independent tester (a model). With five peers, two later restarts ended the quorum although four machines ran.

**Cause.** A rejoin starts with a removal, and a second removal would let a minority of the peers commit. A member had no other way to start
while the others had a quorum.

**Fix.** In that state the member keeps its id and starts with an empty disk. The others have committed an entry since it stopped, so a quorum
without it holds everything that it has acknowledged, and refuses any candidate for which it has voted. The Raft leadership moves
first: a leader remembers the end of each voter's log, and etcd panics if its own is shorter. A member whose disk fails no longer keeps reporting `JOINING`.

Starting on the member's own disk was the first idea. That disk may be damaged, or from before a restore.

**Checked.** The seeded model ran 400 interleavings with 5,069 rejoins of 4 to 7 peers, and lost no commit. It fails without the quorum check (6 of 40)
and without the move (39 of 40).
Three throwaway soaks on 4 and 5 real members with one peer lost ran 99 faults (old or empty disks, and kills and pauses during the rejoin) with 78 such
rejoins, and lost none of 29,583 acknowledged commits.

**Cost.** Such a rejoin verifies the databases twice, and changes the Raft leader.

**Three peers** are now in [etcd-three-peer-rejoin.md](etcd-three-peer-rejoin.md). At the time: with three peers, the loss of one of the two voters during the third's rejoin needs a replacement machine, even with
`--allow-missing-peers`. The remaining voter has every commit, but `--force-new-cluster` cuts its log at the unsynced commit index.
Rejoining under the same id at every restart would remove that state. It was not done: each restart would change the Raft leader, and no
removal would fence the old machine of a replaced member. The two states at the end of
[Deadlocks at the start](etcd-recovery.md#deadlocks-at-the-start) remain too, since neither can be told from old disks.

**A failed attempt.** The stopped, most advanced member got a log file that made all peers voters, and committed its whole log in the next term. That was
to cover both the remaining voter and a learner with the most recent log. It lost an acknowledged commit in 3 of 3 runs on real members, and the same
faults lost none in 3 runs without it. The positions (term, index) of one run:

| Step | Learner | Both voters |
|---|---|---|
| All crash. Disk copies stand in for entries that were sent and not written | 2, 41 | 2, 20 |
| The learner adds the file, and all crash again | 3, 42 | 2, 20 |
| The voters start with `--allow-missing-peers`, and commit a key | 3, 42 | 3, 24 |
| After a third crash all start. The learner's log wins, and the key is gone | | |

The most advanced log has every commit only because each term has one elected leader. A member that writes a term without an election breaks that, and a higher
term would outrank even more. The remaining voter's case was dropped on reasoning alone: its member list can lack a committed promotion, so it can't rule out that
the other two elect a leader in that term.

**Ignoring the learner's log** is not safe either. "The leader sent an entry and did not write it" and "the entry was acknowledged, and the voters have old disks"
leave the same three disks. In the second case the learner has the only copy.

**Tests.** `tests/supervisor/test_etcd_membership.py` and `test_etcd_rejoin_order.py`. Expected failures:
`test_majority_recovers_if_a_machine_was_lost_during_the_replacement_of_another` and `test_voters_start_if_a_learner_has_the_most_recent_log`.
