# How processes follow many commit logs

**Problem.** With 50 chains, half with 0.25 s blocks, three nodes used 8.6 cores for 2,500 events a second: etcd 3.7, the API processes 2.2, the coordinators 1.4 and the index processes 1.3.
Each process watched each log, and answered each commit with two linearizable reads, the entries and the store id. An idle chain cost three reads twice a second.
In py-spy's samples, gRPC took 46% of an API process and 56% of an index process, besides their event loops. A call costs about 1 ms in Python, and as much in etcd.

| Option | Outcome |
|---|---|
| One read-only transaction for all chains that have news, with the store id | **Chosen.** etcd serves it as it does a range request, without a Raft entry. The freshness bound and the detection of a replaced store are unchanged |
| Take the entries from one watch on `log/` | Not built. A watch proves nothing about time, so the reads would stay for freshness. It would also send every checkpoint to every process |
| No watches, and a read of all logs at each tick | Not built. 50 ranges 20 times a second were estimated to cost as much as the watches, and add a tick to every block |
| One reader for each node, which relays to its processes | Not built. A node has two followers besides its coordinators unless it runs several API processes. The relay would be one more process whose pause has to count against freshness |

Batches are 1 ms apart for each further chain of the process, and at most 50 ms, so a single chain never waits. Idle chains read at multiples of the interval, and so share one call.
The index process and the standby watch nothing and read once a second. The index process then took 0.05 cores, from 0.45.

**Isolation.** A damaged entry fails its whole batch. A replica therefore joins batches only after a read of its own has succeeded: the others lose one read, and the damaged log stays alone.

**Wrong guess.** That the sink's CSV encoder was slow, since `write_csv` led its profile. Alone it takes 60 µs. The thread was waiting for the GIL, while the event loop indexed the same block for lookups.
That now waits for 0.1 s. The sink also saves its cursor with the rows, in one commit instead of two.

**Tests.** `tests/metastore/test_batched_reads.py`.
