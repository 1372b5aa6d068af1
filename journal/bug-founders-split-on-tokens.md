# Founders chose two tokens, and the cluster never started

**Found by** an independent tester (a model), with four peers and `--allow-missing-peers`, as a regression of the [founding token](bug-paused-member-after-restore.md).

**Cause.** A founder reported its chosen token as a mere proposal while it waited for the previous founder. Only a quorum elsewhere restarted a founder, and a
split into two pairs has none.

**Fix.** A founder reports `RUNNING` once it has chosen. That only narrows the race, since reports can be 3 s old. So a founder that has no leader and no entry of
an election also starts again if another one runs with a lower token, or has such an entry. The lowest token never yields, so all end with one. A member that has
acknowledged an entry never founds again. An earlier release reports no token, which is the lowest, so a founding by mixed releases has one cluster id too.

**Cost.** A member without a leader reads the others' reports every few seconds.

**Tests.** `test_founders_with_two_tokens_form_one_cluster` and `test_founders_with_any_tokens_end_with_one`.
