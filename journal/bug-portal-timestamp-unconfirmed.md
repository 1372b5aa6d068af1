# A portal's wrong timestamp was served beside an honest endpoint

**Found by** reading the [earlier fix](bug-unconfirmed-timestamps.md), which left portals out and had no test of that.

**Symptom.** The portal has a wrong timestamp in one block, which its samples miss. The endpoint's logs have none. The block was served as rechecked until the block check.

**Cause.** With a portal the recheck compared no timestamp with its header, since the watermark would have waited for a call for each block with events.

**Fix.** Under `"rechecked"` a portal counts as a second endpoint. If its admission meets logs without timestamps, its tasks save none, and the leader takes them from headers after the events.
The recheck compares any that were saved all the same. The admission decides that, and not the first recheck, since a portal streams the whole history before that begins.

**Cost.** Beside such an endpoint a portal no longer saves the header of each block with events, except under `"fetched"`. The row took 728 calls instead of 294. `plan` counts them.

**Tests.** The rows `portal/rare_wrong_timestamp_beside_*`. The three without timestamps were wrong.
