# Telling a reorg from another network, and finality from its absence

## Problem

The follower believed any hash that an endpoint showed for 1.5 s. A rerouted URL rolled 3,000 blocks back in 2 s, and the other
network was then served as finalized. Four failed `finalized` calls selected a depth of 256 on a chain that finalizes after 2,000.
The options below were compared by reasoning and by counting calls. Only the chosen ones were built.

## A switch during a backfill

A range of logs does not show which network it is from, and an empty one shows nothing at all.

| Option | Cost | Verdict |
|---|---|---|
| Check at each poll of the head | None | Up to 10 s of foreign records are served first |
| `eth_chainId` or a header in every batch | Twice the calls | Breaks the provider's floor |
| Each worker checks before each record | One call a record | Grows with the number of workers |
| The leader holds commit requests until a later check of one header passes | One call for all that wait; 1 in 100 while calls are scarce | Chosen |

A failed check has to void more than the waiting requests, since a worker may hold foreign rows until after the URL is corrected.
Hence the stored fetch epoch. A first draft let an endpoint without the base block pass on any lower stored hash. A shorter fork
passes that, and its blocks above the fork point would be saved. Now an endpoint that has the base block must confirm its history.

## A switch that is undone between two checks

The checks sample the endpoint, not its responses. A mock that answered 1 to 12 calls from another network left its logs in the store.

| Option | Verdict |
|---|---|
| A known header in the first batch of each task | A fork that shares the first block passes, and so does a switch inside the batch |
| Discard all fetches at any contradiction | A short task can lie wholly inside the switch, and then contradicts nothing |
| One header for each response | Twice the calls |
| One header for each run of responses that share block hashes, requested by the leader after its check | Chosen |

Responses already overlap to prove completeness, so a dense task has one run. A hash vouches only for lower blocks, hence the highest one is
verified. Empty responses have no hash: their checks now compare the known log's block hash, and a header that served as a check is verified like a run.

Two wrong guesses, which the test showed under load. A record's last hash seemed harmless, but a foreign one made its repair fail for good;
the leader now fetches it together with a verified one. And the audit excluded the endpoint for omitting a foreign log, so it now asks whether
that log's block is still canonical.

The first version verified one block for each filter and record, and the guard checked whenever no request was waiting for a permit, which
under a rate limit is often so for a moment. Filters that share a hash now share a header, and commits share a check for 250 calls while the
rate is used up. A fixed 4 s took a tenth of a limit of 13 calls a second. On floors of about 1,600 calls the leader now makes 156 to 193 other calls,
64 of them for the unfinalized headers. The price: a fork that begins above the last block that two filters share, inside one rerouted response, is unseen.

XDC's logs never have their header's hash, so four log queries could at first overrule a header. A mock that rerouted only `eth_getLogs` passed that.
Now a request by the header's hash must return the log.

## The bound on a reorg

"The ancestor is a stored hash" would stall on a reorg 3 blocks below finality right after a backfill, when the next stored hash is
a chunk away. Fetching 512 headers at each rise of the base is too costly, so the follower stores one checkpoint 512 blocks down.
The bound is twice that, since the checkpoint serves until the run of hashes is 512 long.

A config key for the bound would stay in force, and accept the next rerouted URL too. `accept-reorg` names a hash instead.

## Finality

Waiting for the tag would never index a chain that lacks it, and any timeout mislabels blocks after a longer outage. Both problems
came from one number that meant "finalized" and "fetched by workers". With the two separate, unknown and stuck finality are the
same case. The price: a chain whose nodes always answer `null` or "not found" finalizes nothing until `finality_depth` is set.

## Skipped numbers and broken links

No answer identifies a skipped number: nodes send an error, `null`, or a neighbor. The next block's parent hash does. Giving the
number the hash of the block below keeps "equal hashes imply equal history", so the ancestor search needed no change. The first
version counted an unrecognized error for a skipped number against the endpoint: a run of 200 stalled the head for over 24 s. The
same test now takes 3.6 s.

A broken link looks exactly like a load balancer with one backend on an abandoned branch. Time alone is weak evidence, so the
parent hash is also looked up, and a wrong acceptance is corrected by reading the block below the link in each poll.
