# A trailing backend caused a permanent workaround

**Found by** an independent tester (a model).

**Symptom.** For 45 s of a catch-up, 93% of one URL's requests reached a backend whose logs trailed its headers. 6 of 20 chains kept a false workaround,
such as `max_range=1`, and fetched their exact history again.

**Cause.** One response of the healthy backend refuted the empty ones, which started a diagnosis. That took 24 omissions for a persistent fault, and the first changed
query that reached the healthy backend for its remedy. Nothing checked that the result depended on the query.

**Fix.** Both parts are in `ingest/audit/diagnosis.py`.

- The first variant that passes is sent in pairs with the original, in random order. Its passes count 1 and the original's -3, until the sum is 20 or -9. If the original
  passes too, the search goes on as for a fault of some backends, where a variant must pass 12 times in a row. If the original never passes in 240 pairs, the fault counts as before.
- If responses contradict each other about a recent block, no variant is confirmed and no faulty response has a later log, a trailing index explains everything.
  The original is then repeated for 60 s, and the fault counts only if it never passes.

**Result.** The tester's script: 0 of 20 chains at 93%, and 0 of 20 at 98.5%.

**Cost.** At least 40 more calls for each persistent fault, and at most 480. The second part can delay a task by 60 s, also if another endpoint could serve it.

**Limit.** An index that trails for more than 60 s on nearly all backends still counts as a fault.

**Wrong guesses.**

- Skipping the audit while the stream awaits the index was rejected unbuilt: the task could end before a real fault is diagnosed.
- The first version waited only until the stream's own timeout for the index. At 98.5%, 1 of 20 chains still got `reads_blocks`: its index check had reached
  the healthy backend, so that timeout had never started.

**Test.** `tests/ingest/test_trailing_backend.py`.
