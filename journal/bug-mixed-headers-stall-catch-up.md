# Headers of two branches in one batch stalled a catch-up

**Found by** `benchmarks/provider_faults.py --head`, seed 396980816. Half of the backends had stopped on a fork of 20 blocks, behind a gateway that splits batches. The watermark stayed below the fork for 40 s.

**Cause.** Each header came from either branch, so a run of 20 almost never linked, and the verification started again at the tip.

**Fix.** Once polls have shown a backend that keeps another head, the follower reads the unlinked numbers again, up to 16 times, and links them downward from a block that this backend lacks.
It also repeats the reads of stored headers, which precede their logs. Without that the seed took 135 s. With it, three runs took 67 s, 77 s and over 90 s.

**Cost.** None behind a URL whose polls never return to an earlier head. Otherwise up to 64 more headers in each round.

**Limits.** If 70% of the requests reach the stopped backend, the logs of a fork of 12 blocks can still fail in every step for over 30 s: 11 of 12 chains had not passed it after 45 s (`test_stopped_backend_limits.py`).

**Tests.** `test_new_branch_is_reached_although_half_of_all_headers_come_from_a_stopped_backend` and `test_stored_headers_are_read_again_if_half_of_them_come_from_a_stopped_backend`.
