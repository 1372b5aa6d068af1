# `latest` was refused on a fast chain whose reads by number lag

**Found by** an independent tester (a model).

**Symptom.** With 0.25 s blocks, and a gateway that answered `latest` 1 s ahead of all other calls, 18 of 18 reads were refused.

**Cause.** Every poll saw a head whose last ancestors were not served yet. Its step failed, which shrank the next steps.

**Fix.** If ancestors are missing, the poll waits up to 2 s until its head is served by number, before it takes the follower's lock. 0 of 98 reads were refused.

**Cost.** A header call every 0.25 s during the wait. A poll whose head a shorter branch has replaced meanwhile takes 2 s longer.

**Test.** `test_poll_waits_until_its_head_is_served_by_number`.
