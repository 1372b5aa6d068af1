# The interpreter's share of a worker

[worker-data-path.md](worker-data-path.md) left `run` at 628,000 events per CPU-second, against a target of 900,000.

## Roofline

One core of an AMD EPYC virtual machine (Zen 5, 1 MiB of L2), with Python 3.11 built without profile-guided optimization. An event is 680
bytes of JSON, 350 bytes of columns and 55 stored bytes, and a response has about 7,700. A core reads memory at 21 GB/s and copies at 16 GB/s.

| ns per event | Limit | Why | In a worker, 5b94960 |
|---|---|---|---|
| Read the socket | 45 | One copy of the text | 110 |
| Parse | 90 | The scanner on text in the cache | 200 |
| Check and match | 20 | Two reads of a cache line of topics, and two hash lookups | 140 |
| Merge the filters | 25 | One copy of the columns | 200 |
| Encode, digest and index | 130 | The kernels on columns in the cache | 320 |
| First use of memory | 0 | | 100 |
| Plan, prove, request, report | 0 | Not bound by hardware | 460 |
| Sum | 310 | | 1,530 |

The other processes take 5 to 6 CPU-seconds of a run of 40 million events, or 140 ns an event. So the target leaves a worker 970.

By library, `perf` gives the interpreter 31%, Numba kernels 30%, Linux 18%, libc 9% and NumPy 7%.

**Wrong guess: that the interpreter is slow because each response evicts it from the cache.** With a result cap of 1,000 a response moves a
tenth of the bytes, and still costs 3.5 ms outside the kernels. It is the number of Python and NumPy calls that has to fall.
