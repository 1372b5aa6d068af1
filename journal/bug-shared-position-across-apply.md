# Two logs at one position made queries fail

**Found by** an independent tester (a model).

**Symptom.** A provider gave two contracts' logs one position, and `apply` added the second contract. Pages, exports, SQL and streams got HTTP 500.

**Cause.** Each fetch saw one of the logs, so neither was renumbered, and the merge of the two partitions raised.

**Fix.** The merge keeps both if they are of one transaction and of different contracts or events. They keep the provider's
`log_index`, so that it does not depend on the filter, and no page ends between them. Any other conflict is a 503 that names the position.

**Cost.** Such a page can exceed its `limit` by those logs. SQL over several partitions always decodes the address and the first topic: without
them, the first version of the fix took the two logs for copies of one.

**Test.** `tests/end_to_end/test_shared_position.py`
