"""A local copy of a chain's state that follows the commit log and bounds the age of its head reports.

A linearizable read that starts at local time t and does not see entry n proves that n was committed
after t. A head report names an entry that was committed before its poll started. So the last read that
missed that entry bounds the report's age, with no clock but the reader's own, whatever was paused.
"""

import asyncio
import contextlib
import logging
from collections import deque

import msgspec

from chainfill.metastore.accepted_reorgs import read_accepted_hash
from chainfill.metastore.batched_reads import PacedReads, get_batched_reads
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.commit_log import CommitLog, LogTail
from chainfill.metastore.manifest import LinkEntry, Mutation, ReportHead
from chainfill.metastore.repair_requests import report_corrupt_object
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError, StoreReplacedError
from chainfill.model.config.model import ChainDefinition
from chainfill.runtime.boot_clock import read_boot_clock

logger = logging.getLogger(__name__)

MAX_REPORT_AGE_SECONDS = 4.0
"""The promise is 5 seconds; the rest is left for sending the response."""
READ_INTERVAL_SECONDS = 0.5
BACKGROUND_INTERVAL_SECONDS = 1.0
RETRY_SECONDS = 0.2
MAX_SHARED_ENTRY_COUNT = 16
"""A longer backlog that is known before its read does not share a batch."""

_entry_decoder = msgspec.msgpack.Decoder(list[Mutation])


def get_tick_delay(interval: float) -> float:
    """Return the time to the next multiple of `interval`, at which all chains then share one read."""
    delay = -asyncio.get_running_loop().time() % interval
    return delay if delay > interval / 20 else delay + interval  # A timer may fire slightly early.


class ChainReplica:
    def __init__(self, store: MetadataStore, chain_key: str) -> None:
        self.state = ChainState()
        """Replaced when a checkpoint is loaded, so callers must not keep it across an await."""
        self.log = CommitLog(store, chain_key)
        self.store = store
        self.chain_key = chain_key
        self._reads: deque[tuple[float, int]] = deque(maxlen=4096)
        """(start time, last sequence number seen) of recent reads, one per sequence number."""
        self._missing_times: dict[int, float] = {}
        """By sequence number, the start time of the last of `_reads` that did not see it."""
        self._change = asyncio.Event()
        self._seen_versions: set[str] = set()
        self._batched_reads = get_batched_reads(store)
        self._batched_log = CommitLog(self._batched_reads, chain_key)
        self._paced_log = CommitLog(PacedReads(store), chain_key)
        self._can_share_reads = False
        """Not at the start or after a failure, so that a long or damaged log delays no other chain's."""
        self._load_lock = asyncio.Lock()
        """Concurrent callers would each read the whole log."""

    async def run(self, watches_log: bool = True) -> None:
        """Follow the log until cancelled. Without `watches_log`, the state lags by up to a read interval."""
        is_available = expects_entries = True
        with self._batched_reads.add_follower():
            while True:
                try:
                    await self.synchronize(is_batched=True, expects_entries=expects_entries)
                    is_available = True
                    if watches_log:
                        expects_entries = await self.log.wait_for_entries(
                            self.state.sequence, get_tick_delay(READ_INTERVAL_SECONDS)
                        )
                    else:
                        await asyncio.sleep(get_tick_delay(BACKGROUND_INTERVAL_SECONDS))
                except MetadataUnavailableError as error:
                    if is_available:
                        logger.warning("Cannot read the commit log of chain %s: %s", self.chain_key, error)
                    is_available = expects_entries = False
                    await asyncio.sleep(RETRY_SECONDS)

    async def synchronize(self, is_batched: bool = False, expects_entries: bool = True) -> None:
        """Apply every entry that was committed before this call. Concurrent calls are safe.

        With `is_batched`, the read may wait briefly to share a call with those of other chains.
        Unless it `expects_entries`, it reads the last sequence number first, which is then all that it needs.
        """
        if not expects_entries and await self._read_log(self._batched_log, is_sequence_only=True):
            return
        if not self._can_share_reads:
            async with self._load_lock:
                if not self._can_share_reads:
                    await self._read_log(self._paced_log if is_batched else self.log)
                    return
        await self._read_log(self._batched_log if is_batched else self.log)

    async def _read_log(self, log: CommitLog, is_sequence_only: bool = False) -> bool:
        """Return False if `is_sequence_only`, and the last sequence number is not that of the state."""
        start_time, start_sequence = read_boot_clock(), self.state.sequence
        try:
            if is_sequence_only:
                if entry_count := await log.read_last_sequence() - start_sequence:
                    self._can_share_reads &= entry_count <= MAX_SHARED_ENTRY_COUNT
                    return False
                tail, is_shortened = LogTail(None, 0, []), False
            else:
                tail = await log.read(start_sequence)
                is_empty = tail.checkpoint is None and not tail.entries
                is_shortened = is_empty and await log.read_last_sequence() < start_sequence
            await log.check_store_id()
        except StoreReplacedError:
            self._discard_state()
            raise
        except MetadataUnavailableError:
            self._can_share_reads &= is_sequence_only
            raise
        if self.state.sequence < start_sequence:
            raise MetadataUnavailableError(f"The state of chain {self.chain_key} is being loaded again")
        previous_sequence = self.state.sequence
        if is_shortened or not self._apply_tail(tail):
            await self.store.replace_store_id()
            self._discard_state()
            raise StoreReplacedError(f"The log of chain {self.chain_key} has lost entry {previous_sequence}")
        self._can_share_reads = True
        if self._reads and self._reads[-1][1] == self.state.sequence:
            # A read that a failover has delayed ends after later ones.
            start_time = max(start_time, self._reads.pop()[0])
        self._reads.append((start_time, self.state.sequence))
        self._missing_times.clear()
        if self.state.sequence > previous_sequence:
            self._seen_versions.update(definition.version for definition in self.state.query_definitions[-1:])
            self._change.set()
            self._change = asyncio.Event()
        return True

    def _apply_tail(self, tail: LogTail) -> bool:
        """Return False if `tail` does not continue the entries that were applied."""
        if tail.checkpoint is not None and tail.checkpoint_sequence > self.state.sequence:
            state = ChainState.decode_checkpoint(tail.checkpoint_sequence, tail.checkpoint)
            if not state.history.may_contain(self.state.last_entry):
                return False
            self.state = state
        for sequence, payload in tail.entries:
            if sequence > self.state.sequence:
                entry = _entry_decoder.decode(payload)
                writer_id = self.state.history.writer_id
                if any(
                    isinstance(item, LinkEntry) and item.previous_writer_id != writer_id for item in entry
                ):
                    return False
                self._apply_entry(sequence, entry)
        return True

    def _apply_entry(self, sequence: int, entry: list[Mutation]) -> None:
        try:
            self.state.apply(sequence, entry)
        except Exception:
            # The process outlives this exception, and must not answer from a partly applied entry.
            self._discard_state()
            raise

    def _discard_state(self) -> None:
        self.state, self._can_share_reads = ChainState(), False
        self._reads.clear()
        self._missing_times.clear()

    async def wait_for_change(self, timeout: float) -> None:
        """Return after the next log entry is applied, or after `timeout` seconds."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                await self._change.wait()

    def has_seen(self, definition: ChainDefinition) -> bool:
        """Tell whether `definition` has been the newest one at any time since this replica started."""
        return definition.version in self._seen_versions

    def get_read_age(self) -> float:
        """Return the seconds since the start of the last successful read of the log."""
        return read_boot_clock() - self._reads[-1][0] if self._reads else float("inf")

    def get_report_age(self, report: ReportHead | None) -> float:
        """Return an upper bound on the seconds since the poll behind `report` started."""
        if report is None:
            return float("inf")
        if (start_time := self._missing_times.get(report.after_sequence)) is None:
            start_times = (
                time for time, sequence in reversed(self._reads) if sequence < report.after_sequence
            )
            start_time = self._missing_times[report.after_sequence] = next(start_times, float("-inf"))
        return read_boot_clock() - start_time

    def is_confirmed(self, block_number: int) -> bool:
        """Tell whether the current state's block may be sent now: it is finalized or freshly confirmed."""
        state = self.state
        if block_number >= state.first_disputed_block:
            return False
        if state.finalized_block is not None and block_number <= state.finalized_block:
            return True
        confirmation = state.confirmation
        if confirmation is None or confirmation.confirmed_block is None:
            return False
        is_fresh = self.get_report_age(confirmation) < MAX_REPORT_AGE_SECONDS
        return is_fresh and block_number <= confirmation.confirmed_block

    async def read_accepted_hash(self) -> bytes | None:
        """Return the block hash by which an operator has last accepted a deep reorg."""
        return await read_accepted_hash(self.store, self.chain_key)

    async def report_corrupt_object(self, object_key: str) -> None:
        """Ask the leader to fetch the blocks of a missing or corrupt object again."""
        await report_corrupt_object(self.store, self.chain_key, object_key)
