# Hedging the head follower's calls

## Problem

A reorg takes about five provider calls in series, and polls overlap only on a slow endpoint. So one call in the provider's
latency tail delayed the head by its whole duration, up to the first timeout of 1.5 s. A lookup of `latest` once waited 1.2 s.

## Options

| Option | Verdict |
|---|---|
| A shorter first timeout | It abandons a call that may be about to answer, and counts against the endpoint's health. Not built. |
| Always overlap polls | The next poll waits for the same prefetched logs, or for the follower's lock. Not built. |
| Send the request again after twice the 90th percentile of its method, at least 0.1 s | Chosen. The second request needs a permit of its own, and only its success counts. |

`python -m benchmarks.head_latency --tail-share 0.01 --reorg-count 100`: 30 ms of latency, and 0.5 to 1.5 s more for 1% of the
requests. One run each, side by side on a busy machine:

| | Block: p99, worst | Reorg: median, p99, worst | Calls |
|---|---|---|---|
| No hedge | 1.18 s, 1.37 s | 0.40 s, 1.87 s, 2.26 s | 2,214 |
| Hedge | 0.49 s, 0.50 s | 0.39 s, 0.68 s, 0.94 s | 2,230 |

## Silent outages

One hedge was not enough. In an outage by silence the request and its hedge both hang, and the retry has a timeout of 18 s, for
providers that are merely slow. Hedges now continue while the request is pending, at doubling intervals of up to 1 s. Each cancels
the one before, so a slow provider has at most two copies open.

| Seconds of silence | 1 | 3 | 5 | 7 |
|---|---|---|---|---|
| From its end to the head, one hedge | 1.9 s | 0.1 s | 14.9 s | 1.7 s |
| Repeated hedges | 0.8 s | 0.1 s | 0.5 s | 0.6 s |
