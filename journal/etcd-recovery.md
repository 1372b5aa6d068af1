# Restarting etcd members whose disk may be old

Raft assumes that a disk never forgets. Let an entry be on A and B. If B returns from an old snapshot while A is down, B
and C elect a leader without that entry. A disk cannot tell that it is old, so every restart has to be treated as if it
were.

## With a quorum

The member is removed, wiped, added as a learner and promoted. From SIGKILL of the Raft leader until it votes again took
1.0 to 1.4 s in five runs with a small store. etcd's `strict-reconfig-check` refuses membership changes for 5 s after any
reconnection, so it is off, and the supervisor checks by itself that a quorum of the remaining voters is still a
majority of all peers.

## Without a quorum

**`--force-new-cluster` on the most advanced member** was the first plan. We dropped it on reasoning from what we know of
etcd, without building it:

- It keeps the log only up to the commit index on disk, which etcd does not fsync. After a power loss the last
  acknowledged writes can lie above that index on every member.
- The cluster then has one voter, and acknowledges writes with one copy until the others have joined.

**Appending our own commit record to the WAL** would fix the first point only, and writes another program's private
format.

**Choosing who may start** (chosen) needs nothing but Raft. The supervisors exchange the last (term, index) of their
logs. Members with the most advanced log start, and fewer than a quorum of the others. Each election then needs the vote
of a most advanced member, which refuses any shorter log. A lagging member starts empty under its current member id,
which etcd allows with `--initial-cluster-state=existing`, because the peer port serves the member list without a quorum.
That also covers a corrupt disk, a disk with a member id that was since removed, and two empty disks of three.

etcd answers no client without a quorum, so the position is read from the WAL: about 100 lines, read-only, and tested
against etcd's own status and a torn last record.

**What we had wrong:** that wiping the least advanced members never takes an entry off a majority. The exhaustive test
of the rules failed for two voters, which is also the configuration of a three-member cluster in the middle of a rejoin.
With an even number of voters a lagging member now tries its own disk first.

The price is availability: without a quorum, two of three machines wait for the third, unless the operator passes
`--allow-missing-peers`.

A throwaway soak test ran 152 random faults (old disk, empty disk, SIGKILL and SIGSTOP, overlapping with rejoins) on
clusters of 3, 3 and 5 members, under a writer with 12,589 acknowledged commits. None was lost, and each cluster returned
to full membership by itself. It could not cut power, so unsynced writes survived.

## Deadlocks at the start

SIGKILL of three members of five left the cluster without a quorum for good in 4 of 16 runs. The soak test above had
missed it. Two lagging members had started at the same moment, each with an empty disk. In that case etcd 3.4.16 opens its peer
port, requests `/version` from every member with no timeout (`isCompatibleWithCluster`), and serves its own port only
afterwards. Each waited for the other. The supervisor did require an answer from every running member, but both had
checked before either ran.

- *Kill a member that is not up after a timeout.* Both would be killed and started together again. Not built.
- *Start lagging members on their own disks.* That skips the version check, but two disks can really be empty. Not built.
- *Announce, then check again* (chosen), as learners already did. Of two members that announce at once, at least one
  sees the other and backs off for a random time.

Reading the rules again for states that nothing leaves found two more:

- With four members, three voters have a smaller quorum than four, so the check before a removal refused every rejoin.
  The condition is now that all other peers are voters, which is the same for odd sizes.
- etcd does not sync its commit index, so a restarted member can still list the old id of a node that is by now a
  learner. That node was the first lagging member in line, and refused to start because it was a learner.

`tests/supervisor/test_etcd_start_order.py` runs the real supervisor code over a model of etcd's start in seeded
interleavings. Without the announcement it fails for five and seven members.

A throwaway soak test then ran 584 rounds of overlapping SIGKILLs on 3, 4 and 5 real members, the last 200 with pauses and
old or empty disks too. No acknowledged commit was lost, and the slowest round was back at full membership after 19 s.

Two states, found by reading, still need an operator. In the first, all voters die between a learner's catching up and its promotion, and the learner has
an entry that the leader had sent and not yet written. That looks the same as voters with old disks, so the voters wait,
and their message says what to do. In the second, all members die in the milliseconds between the cluster's very first
election and the commit of its version. etcd then refuses a member with an empty disk as incompatible, and the metadata
directories, which hold nothing yet, have to be deleted. No test has produced either.

## Credentials

etcd's user logins do not cover the peer port, so both ports use client certificates. Distributing them would be a
second set-up step. Instead each node derives the same Ed25519 authority from the secret and signs its own certificate.

etcd stores peer URLs, so a local cluster that resumed on another `--port` would have looked for its members on the old
ports. Its members therefore use Unix sockets with relative names in a shared working directory.
