# An overruled fork hides its endpoint's next reorg below finality (open)

**Found by** an independent tester (a model). The second of two URLs was on a minority fork for 60 s. Then the first stopped, and the second showed a longer branch
with another fork point, 18 blocks deep. `latest` had the abandoned blocks for 30 to 32 s on 4 of 4 chains, and on 0 of 3 without the earlier fork. a82ab7a does the same.

**Cause.** By reading, `DeepConflicts` keeps one conflict for each endpoint, so a fork with another ancestor inherits the overruled one's `min_growth_time`.

**Fix.** None was tried. A conflict could restart when its ancestor changes. That would not cover an overruled fork that later wins, which is served wrongly for as long.

**Test.** `test_overruled_forks.py` has the expected failure and its control.
