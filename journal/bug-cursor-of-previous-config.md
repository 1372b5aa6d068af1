# A cursor got 503 for good after an `apply`

**Found by** an independent tester (a model): a first page to `latest`, a reorg of two blocks, and an `apply` that removes a source. A review found the same for a `to_block` that the client raises between pages.

**Cause.** The remaining pages kept the previous config if it covered the first page's end. But the range now ended elsewhere, and that config's watermark never advances.

**Fix.** The config is chosen by the end that the request will use. If the previous one can't reach it, the cursor moves to the active one, with a rollback if its events differ.

A wrong guess: a lowered `end_block` seemed to leave the cursor's unfinalized blocks unconfirmed. A test got its page.

**Cost.** None.

**Test.** `tests/end_to_end/test_previous_config_cursors.py`.
