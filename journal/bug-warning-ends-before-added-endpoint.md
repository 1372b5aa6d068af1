# `verification_warning` is null while a new endpoint has unread blocks

**Found by** a developer (a model), who checked the documented remedy for [an added endpoint](added-endpoint.md) against the code. It was shown in the planner's tests, not on real processes.

**Symptom.** The status had no warning, although the new endpoint had not read most of the history, and the old one's omissions were still served:

- with two or more workers, once the task with the highest blocks had finished;
- throughout, if the new endpoints had replaced the old one.

**Cause.** The pass counted as caught up when its highest task ended, whatever the lower ones did. And the warning needed two configured endpoints, one of which had read the block.

**Fix.** The warning lasts while any block through the end of that highest task is unread, and the read of a removed endpoint counts.

**Test.** `tests/coordinator/test_verification_planner.py::test_status_warns_until_a_new_endpoint_has_read_all_saved_blocks`. Its three cases failed before.
