# Which objects the garbage collector may delete

The collector deleted every object under a chain's prefix that its own commit log did not name. Two deployments on one bucket deleted each
other's segments. It kept its candidates in memory, so it deleted nothing unless one term lasted two hours.

| Option | Outcome |
|---|---|
| An owner marker in the bucket, and refuse a second deployment | A restored backup is a second deployment that needs the same bucket |
| The id as a directory below the chain's prefix | Release 0.1.0 on the same bucket would list those objects and delete them |
| The id in the prefix, `<chain key>.<id>/` | Chosen |

An id alone is not enough in two cases.

- **Format 1 keys name nobody.** A deployment adopts those that its log names when it first gets an id. Older orphans stay, since they may be another's.
- **A restored backup shares objects with its original,** which may be dead or running. It gets a new id, and writes the inherited keys to a pin object
  that the original's collector reads. Pins do not expire: a heartbeat would lose the data of a deployment that is only switched off. In a store that
  no other deployment can reach, the restored one adopts what it inherits, or `prune` would free nothing. In a bucket only the operator
  knows that the original is gone, and says so with `prune --inherited`.

The time of each generation and the generation in which an object lost its last record are now in the commit log. The time is the leader's wall clock.
A wrong clock can fail a long query, but cannot lose data, because commits are fenced by the generation's number.
