# Two protocols have no way to say that an answer is incomplete

A review of the documented limits asked for another attempt at both. Each keeps a strict expected failure.

**A cut CSV or NDJSON body behind two proxies** ends like a complete one, unless the client sends `Chainfill-End-Marker`. The server usually stopped between two batches, so the body even ended with a whole line.
Over HTTP/1.0 without the marker, it now holds back the last line of each write but for its first byte, until the next write or the end. That also works when the process is killed.
A cut body then has an invalid last line of JSON, or a short last row, which a parser of the format can notice. What remains: a client that only saves the bytes, a CSV parser that accepts short rows, and
a proxy whose own cut falls on the end of a line. It costs a copy of at most 4 KiB for each write. The first version joined each chunk to the held bytes, which copied the whole export twice.

**A subscription is silent while the head is stale**, so its client may hold abandoned logs for over 5 s. JSON-RPC has two signals, and neither was built, since each turns a delay into a wrong answer:

| Signal | What clients do |
|---|---|
| Close the connection | viem subscribes again without `fromBlock`, so it loses the logs in between, at every failover that takes over 4 s |
| Send the unconfirmed logs as removed, and again once they are confirmed | ethers and web3.py hide removals, so they see each log twice. The logs are nearly always right |

The removals still follow as soon as a reorg is known. The stream's `stale` message and a filter's error remain the ways to learn of it earlier.
