# An event's string forged log lines through a view's error

**Found by** an independent tester (a model): a failing cast put line breaks, terminal control sequences and 200 KB of text into the log, the status and
`chainfill status`, again for each block.

**Cause.** DuckDB quotes the value in its message, and only providers' messages were escaped and shortened.

**Fix.** The outputs escape, whatever the source: the log handler, `chainfill status` and every command's error. Further lines of a log record are
indented. A view's error is also shortened to 400 characters, and keeps the first block at which it was seen, so it is logged once.

**Cost.** A traceback in the text log is indented by two spaces.

**Test.** `tests/runtime/test_redaction.py`, and `test_error_has_no_raw_text_and_names_the_first_failed_block`.
