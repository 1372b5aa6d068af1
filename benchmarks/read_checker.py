"""Compares what the watermark covers with the simulator's ground truth, each time that it has moved."""

from http.client import HTTPException

from chainfill.testbed.http import HttpError
from chainfill.testbed.verification import digest_range

VERSION_FIELDS = ("watermark", "watermark_hash", "event_count", "branch_epoch", "timestamp_frontier")


class ReadChecker:
    """`event_count` is compared at once. An export waits for timestamps, so digests follow their frontier."""

    def __init__(self, api, chain, compares_indexes):
        self.first_wrong_read = None
        self.read_count = 0
        self._api, self._chain, self._compares_indexes = api, chain, compares_indexes
        self._version = None
        self._next_block = 0
        """The digests of the finalized blocks below it have been right since the watermark passed them."""

    def check_status(self, status):
        version = [status.get(name) for name in VERSION_FIELDS]
        if version == self._version or self.first_wrong_read:
            return
        watermark = -1 if status.get("watermark") is None else status["watermark"]
        self._version, self._next_block = version, min(self._next_block, watermark + 1)
        if watermark < 0:
            return
        finalized_block = min(watermark, status["finalized_block"] or 0)
        truth = self._chain.get("truth", to_block=watermark)
        if watermark > finalized_block and truth["to_block_hash"] != status["watermark_hash"]:
            watermark = finalized_block  # A reorg has abandoned the blocks above it, which is no omission.
        elif status["event_count"] not in (None, truth["event_count"]):
            self.first_wrong_read = (
                f"event_count is {status['event_count']} at watermark {watermark},"
                f" expected {truth['event_count']}"
            )
        self.read_count += 1
        last_block = min(watermark, status["timestamp_frontier"] or -1)
        if self._next_block <= last_block and self._check_digest(last_block, status):
            self._next_block = max(self._next_block, min(last_block, finalized_block) + 1)

    def _check_digest(self, last_block, status):
        """Return whether the blocks could be read, and no reorg or repair has overlapped the read."""
        blocks = self._next_block, last_block
        parameters = {"from_block": blocks[0], "to_block": blocks[1], "indexes": self._compares_indexes}
        try:
            digest = digest_range(self._api, blocks, self._compares_indexes, timeout=0)
        except (HttpError, HTTPException, OSError):
            return False
        truth = self._chain.get("truth", **parameters)
        if last_block > (status["finalized_block"] or 0):
            tip = self._chain.get("truth", from_block=status["watermark"], to_block=status["watermark"])
            is_same_branch = (
                tip["branch"] == truth["branch"] and tip["to_block_hash"] == status["watermark_hash"]
            )
            if (
                not is_same_branch
                or (self._api.get_status() or {}).get("branch_epoch") != status["branch_epoch"]
            ):
                return False
        if (digest.count, digest.hex) != (truth["event_count"], truth["digest"]):
            self.first_wrong_read = self.first_wrong_read or (
                f"blocks {blocks[0]}-{blocks[1]} have a wrong digest, of {digest.count} events,"
                f" expected {truth['event_count']}"
            )
        return True
