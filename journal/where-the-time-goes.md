# Where the time goes at full size

## The questions

On one machine, all three copies share a disk that stalls after 8 GB, and 16 workers load no leader. So [those runs](backfill-roofline.md) cannot answer these:

1. At the brief's size of 2 billion events and 300 workers, how far is today's backfill from the hardware's limit, and is the rest computing, waiting or a tail?
   Admission, the range proof and a leader for each chain have never run on separate machines.
2. Does the rate for each core hold at 20 billion events, when the store is larger than memory?
3. What does the loss of a zone cost, in mid-backfill?

300 workers need about 400 cores beside their simulators, so the first question takes 50 machines of 8 cores, as in [the earlier runs](full-scale-fixed-costs.md).
