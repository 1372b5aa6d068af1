"""When the batches of one filter back off, and when their faults are examined. No I/O and no clock."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Literal

from chainfill.ingest.sources.get_logs.gap_checks import Check

MAX_PROMPT_RETRIES = 16
"""An endpoint that keeps lacking a block or omitting logs is then examined, and asked only slowly."""
MAX_PROMPT_BATCHES = 512
"""Without a new log or a proven block, as when all checks draw errors."""
MIN_CLEAN_BATCHES = 4
"""After this many in a row without a fault or an error, up to `MAX_PROMPT_BATCHES` follow at once."""


@dataclass(slots=True)
class RetryState:
    """Counts from the last block that was proven."""

    _idle_count: int = 0
    """The batches that covered no new block."""
    _progress_idle_count: int = 0
    """`_idle_count` at the last new confirmation, or at the end of the last outage."""
    _fault_counts: Counter[Check | None] = field(default_factory=Counter)
    """By kind of check, or None for the responses: the last batches in a row in which all were wrong."""
    _clean_count: int = 0
    """The last batches in a row without a fault or an error."""
    _confirmation_count: int = 0
    """The most that the gap at the frontier has had."""
    _examination_counts: dict[str, int] = field(default_factory=dict)
    """`_idle_count` at the last examination of each subject."""

    @property
    def backoff_count(self) -> int:
        """The batches beyond those that may follow each other at once."""
        if MIN_CLEAN_BATCHES <= self._clean_count <= MAX_PROMPT_BATCHES:
            return 0
        return max(
            0,
            max(self._fault_counts.values(), default=0) - MAX_PROMPT_RETRIES,
            self._idle_count - self._progress_idle_count - MAX_PROMPT_BATCHES,
        )

    def record_batch(
        self, is_forward: bool, has_passed: Mapping[Check | None, bool], has_error: bool = False
    ) -> None:
        """`has_passed` has the keys of `_fault_counts` that had any result.

        Each is counted by itself, since random faults hit one or another of them in nearly every batch.
        """
        has_fault = not all(has_passed.values())
        self._clean_count = 0 if has_fault or has_error or not has_passed else self._clean_count + 1
        self._idle_count += has_fault or not is_forward
        self._fault_counts.update(key for key, value in has_passed.items() if not value)
        for key in list(self._fault_counts) if has_passed else ():
            if has_passed.get(key, not has_fault) and self._fault_counts.pop(key) > MAX_PROMPT_RETRIES:
                # An outage has ended. The gap's many confirmations must not inherit its backoff.
                self._progress_idle_count = self._idle_count

    def record_confirmations(self, confirmation_count: int) -> None:
        """A gap that gains confirmations is being proven, however many batches each of them takes."""
        if confirmation_count > self._confirmation_count:
            self._confirmation_count, self._progress_idle_count = confirmation_count, self._idle_count

    def start_examination(self, subject: Literal["check", "response"]) -> bool:
        """Return whether the current fault is to be examined, which one of every few batches is."""
        if is_due := self._idle_count + 1 - self._examination_counts.get(subject, 0) >= MAX_PROMPT_RETRIES:
            self._examination_counts[subject] = self._idle_count + 1
        return is_due
