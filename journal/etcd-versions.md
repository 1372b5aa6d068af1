# Which etcd a member runs

**Problem.** The install spec `<3.6` excluded the current releases. Only widening it would have given an existing 3.4 disk, or the replacement of one member, etcd 3.7.
etcd's upgrade guides allow one minor version at a time, and only from a recent patch: 3.6.11 for 3.7.

| Option | Result |
|---|---|
| Upgrade automatically, one version at each restart | It needs every intermediate release from the channel, and agreement among the nodes on the step. It could not be tested. Not built |
| A cluster keeps its minor version until the next is on `PATH` (chosen) | A member asks its running peers, or else reads its disk's record. A disk of an earlier release gets the earlier spec, which is already installed |

**Wrong guess.** That the `etcdcluster` of `/version` is the version to install. A new cluster reports 3.0 until its leader has heard from every member, and three tests tried to install etcd 3.0.

**Not tested.** conda-forge offered nothing after 3.4.16, and Debian 3.4.23. The choice is tested with stub programs, and the options were compared with etcd's configuration reference for 3.6 and 3.7.
