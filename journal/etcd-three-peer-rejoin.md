# A machine that is lost while another of three etcd members rejoins

## Problem

A restarted member A removed itself and joined as a learner. Until its promotion the voters were B and C, which both are needed. Losing B then ended the quorum
although two of three machines ran, and `--allow-missing-peers` did not help. Every restart opened that window.

## Fix

A keeps its member id and starts with an empty disk, as [with a missing peer](bug-lost-peer-blocks-rejoins.md). B and C have committed an entry since A stopped, so both have all that A
has acknowledged. From its start on, A counts like any slow follower, and A and C elect a leader.

That entry had rejected this for two reasons. The first was the change of the Raft leader at each restart. The longest gap between the commits of a writer, in ten alternating restarts of a follower each,
on a loaded machine:

| Rejoin | Median | Range |
|---|---|---|
| As a learner | 39 ms | 30 to 54 ms |
| Under its id | 42 ms | 27 to 50 ms |

The second was that only a removal fences an old machine. So a member keeps its id only if its disk names that id, the kernel's current boot id, and the device and inode of the node's directory. The lock of that directory then
shows that the earlier process has ended.

Wrong guess: that the boot id and the ports are enough. Containers share the first and not the second. An independent tester (a model) paused a node, started a copy of its directory in another
network namespace with its address, and resumed the original beside one peer. Both sides confirmed commits in 2 of 2 runs, and the members diverged. At 311ec84, and with an empty disk, one side did.
A clone of a virtual machine's memory still has all three values, as it has the running etcd.

A throwaway soak on real members killed B 0 to 0.3 s after A's rejoin began, with an old disk on A in about 40% of the rounds. Commits went on in 38 of 38 rounds, and none of 15,452 was lost.

A reproduction that waits for the log line "joins as a learner" after an ordinary restart of one of three nodes no longer gets it. `test_quorum_survives_the_loss_of_a_machine_during_the_restart_of_another`
takes its place, and is stricter: the commits must go on with no restart and no flag. It does not cover a reboot.
`test_majority_restarts_without_a_machine_that_was_lost_during_the_restart_of_another` has that script's second half: all three stop during the rejoin, and two recover with `--allow-missing-peers`.

## What has to remain

**Before A has seen a commit of B and C.** An entry may be on A and B only, and A's disk may be an old copy. Then A and C look exactly as they do without that entry, so they may not go on by themselves.
That is two failed members of three. The configuration is unchanged, so `--allow-missing-peers` recovers.

**After a reboot, or with an empty disk.** A rebooted disk cannot be told from its copy on another machine, and an empty one not from a replacement. So A's id may still run elsewhere, paused or cut off.

1. If two processes share the id, the old one and B can commit an entry, and the new one and C can then elect a leader without it. So the id has to change.
2. etcd changes one voter at a time. From {A, B, C} to {A', B, C} it therefore passes through {B, C} or {A, A', B, C}.
3. Without B, the first has one of the two votes that it needs. The second has two of three, A' and C, since nothing here may run as A.

So either order has a state in which the loss of B ends the quorum. Adding A' as a learner first would shorten it from the catch-up to one round trip, but not remove it, and etcd refuses two members with one peer URL.
Leaving that state without B takes `--force-new-cluster` or a forged log, which [lose commits](bug-lost-peer-blocks-rejoins.md). Starting B's replacement, with an empty disk, recovers. Five peers have no such state.
`test_majority_recovers_if_a_machine_was_lost_during_the_replacement_of_another` stays an expected failure.

## The cases of a restart

| Event | What happens |
|---|---|
| An etcd member restarts while the others have a quorum | It verifies the Raft leader's database, discards its disk, joins as a learner, and votes once it has caught up. So an old or empty disk does no harm. |
| The same with three peers, if it kept its data directory, not a copy of it, and its machine has not rebooted | A removal would leave two voters, which are both needed. So the member keeps its id, the Raft leadership moves, and it copies the leader's data as a voter. The quorum survives the loss of another machine meanwhile. Never run two clones of a virtual machine's memory: both would vote under that id. |
| The same, while another of four or more peers is lost in the middle of its own rejoin | It keeps its id too, since a second removal would let a minority commit. |
| A member was left running while the others were restored | The restored members refuse it. It is restarted within seconds, and joins as a learner. |
