# The promise checker

## The problem

The first checker passed over 400 faults with no violation. But it sent only equality filters on four fields, read only
JSON, selected only the identity columns in SQL, and never changed the config. A clean run said nothing about the rest.

## Checking answers across config changes

The expected rows depend on the config, and a version is an opaque hash.

| Option | Verdict |
|---|---|
| Take each version from the output of `chainfill apply` | Under faults the command fails although the change lands. On separate machines it also runs elsewhere than the recorder. Not built. |
| Ask `/sources` what each version contains | Trusts the system on what it should have indexed, and misses versions that are only ever pending. Not built. |
| Only the first config lacks events; every other version must have all | Chosen. The recorder needs the first version only. |

The first config lacks three sources, one event of a pool source, and a factory's first 5,000 blocks with the children
created in them. So a switch adds or removes whole sources and parts of existing ones.

## Can the new checks fail?

`test_checks.py` has a right and a wrong history for each. In addition, one line of the product was changed at a time,
under a one-minute run with a config change (seed 105):

| Planted bug | Violations |
|---|---|
| `to_time` is exclusive | 11, in pages, SQL and exports |
| `.lte` compares for equality | 17 |
| Arrow's timestamp is off by one | 35 |
| SQL decodes `int256` as unsigned | 17 |
| SQL labels unfinalized rows finalized | 25 |
| A pending config is activated at once | 4: the watermark falls |
| The stream sends no `config` message | 3 |

At first the unsigned bug gave 0. Filters and ranges were drawn independently, so many filtered answers were empty, and
there were few SQL requests. Half of the ranges now contain the event that the filter came from, and SQL asks twice as often.

## What it found

| Bug | Cause |
|---|---|
| `args.amount0.gte=-5` omitted every event whose `amount0` is unsigned, and so did an OR with one negative value | An operand outside a type's range dropped the event, not the operand. |
| The watermark of one node fell, from 22,433 to 22,417 | After a partition, one of the node's API processes had reached etcd again and another had not. Earlier runs had one process on each node. |
| `chainfill export` wrote another Parquet schema while a change of the source was pending | `/sources` listed the source twice, which the command took for two tables. |
| A stream lost an added source's events of one block | The cursor passed a block without events under the old config silently, and `config` did not say where the new one began. |
| Behind 1.4 s of latency the follower fell 140 blocks behind a chain of 0.25 s blocks | Not a violation. The run showed it because no head read was answered. |

## A clean run can be an empty one

Two runs checked almost nothing at the head. In one, 600 ms of provider latency with a reorg every 3 s let 4 head reads
through. In the other, nodes on separate machines ran without a bytecode cache, took 9 s to start, and never finished
the backfill between faults. Both showed 0.00 s as the latest answer from an abandoned branch, where a run that
exercises the head shows 3 to 4 s. Read that line and the count of `reorg` refusals before the count of violations.

## Logs fetched twice

After a crash, up to 110 saved events were fetched again, beyond those in flight. The guess was the overlap between
neighboring requests. Bisecting the simulator's counters by block (seed 103, four faults) showed two causes:

- The block at the edge of a saved range, with up to 106 events. The next request starts there, as a witness.
- 30 events in the chain's first 31 blocks, after each change of leader, which probes where the endpoint's history begins.

Nothing else inside a saved range was requested. A run without a fault repeated 28,948 of its 600,000 events.

At commit 2ec6109 the edge blocks no longer appeared, and the probe took 5 events. One run also repeated 23 single
events in the last 700 saved blocks. Their density suggests creation events that a discovery request took as witnesses,
but the counters are by block, so that was not confirmed.

## A long run without a verdict

Three deployments on separate machines recorded for 25 minutes each at commit 2ec6109. The check of a 3-minute rehearsal
had taken 19 s. These had not finished after 4 minutes, when the machines were released with the histories on them.
The likely cause is the lookup of a block on a branch, which walked every ancestor branch and cached each pair. It now
bisects, which is 4 times as fast at 600 branches and caches one list a branch; it has not been timed on a history of that
length. Copy the history off the machine, or read the verdict, before releasing it.

The repeat used five short runs in parallel, and each check took 10 to 20 s. It reported three statuses with a null
`event_count`. The check was left as it is.
