"""Follows a backfill through the API until an indexed query is answered at the head."""

import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from chainfill.testbed.api_client import ApiClient, Json
from chainfill.testbed.http import HttpError
from chainfill.testbed.simulator import SimulatorClient
from chainfill.testbed.verification import GroundTruthMismatchError
from chainfill.testbed.waiting import wait_until


@dataclass(frozen=True)
class Sample:
    seconds: float
    watermark: int | None
    event_count: int
    """All saved events, those above the watermark included."""
    discovery_frontier: int | None = None
    estimated_seconds_left: float | None = None
    saved_fraction: float = 0.0
    is_stalled: bool = False


@dataclass
class ChainTimeline:
    """The progress of one chain. Construct it before the clock starts, since it queries the ground truth."""

    clients: Sequence[ApiClient]
    simulator: SimulatorClient
    samples: list[Sample] = field(default_factory=list)
    status: Json | None = None
    finish_seconds: float | None = None

    def __post_init__(self) -> None:
        status = self.simulator.get_status()
        self.initial_head_block: int = status["head_block"]
        self._lookup_events = self._choose_transaction(status["finalized_block"])

    def _choose_transaction(self, finalized_block: int) -> list[Json]:
        """The events of a transaction in the middle of the history, which only an index finds quickly."""
        middle_block, radius = finalized_block // 2, 1
        while True:
            first_block = max(0, middle_block - radius)
            events = self.simulator.list_events(from_block=first_block, to_block=middle_block + radius)
            if events or first_block == 0:
                break
            radius *= 2
        return [event for event in events if event["transaction_hash"] == events[0]["transaction_hash"]]

    def poll(self, start_time: float) -> None:
        """Record the status of the first server that answers. `start_time` is from `time.time`."""
        for client in self.clients:
            if status := client.get_status():
                self.status = status
                self.samples.append(
                    Sample(
                        time.time() - start_time,
                        status["watermark"],
                        status["saved_event_count"],
                        status["discovery_frontier"],
                        status["estimated_seconds_left"],
                        status["saved_fraction"],
                        status["state"] == "stalled",
                    )
                )
                if (status["watermark"] or 0) >= self.initial_head_block and self._query_at_head(client):
                    self.finish_seconds = time.time() - start_time
                return

    def _query_at_head(self, client: ApiClient) -> bool:
        transaction_hash = self._lookup_events[0]["transaction_hash"]
        try:
            events = client.list_events(transaction_hash=transaction_hash, to_block="latest")
        except HttpError as error:
            if error.status in (409, 503):
                return False
            raise
        if [strip_finalized_label(event) for event in events] != self._lookup_events:
            raise GroundTruthMismatchError(f"wrong events for transaction {transaction_hash}: {events}")
        return True

    @property
    def event_count(self) -> int:
        return self.samples[-1].event_count if self.samples else 0

    def get_first_commit_seconds(self) -> float:
        return next(s.seconds for s in self.samples if s.event_count or s.watermark is not None)

    def get_tail_seconds(self) -> float:
        """The time from the first sample with 99% of the events to the finish."""
        assert self.finish_seconds is not None
        threshold = 0.99 * self.event_count
        return self.finish_seconds - next(s.seconds for s in self.samples if s.event_count >= threshold)


def strip_finalized_label(event: Json) -> Json:
    return {key: value for key, value in event.items() if key != "finalized"}


def follow_backfill(
    timelines: Sequence[ChainTimeline],
    start_time: float,
    timeout: float,
    on_poll: Callable[[], object] = lambda: None,
    interval: float = 0.1,
) -> float:
    """Poll until every chain has finished, and return the seconds since `start_time`."""

    def poll_chains() -> bool:
        for timeline in timelines:
            if timeline.finish_seconds is None:
                timeline.poll(start_time)
        on_poll()
        return all(timeline.finish_seconds is not None for timeline in timelines)

    wait_until(poll_chains, "an indexed query to be answered at the head", timeout, interval)
    return max(timeline.finish_seconds or 0 for timeline in timelines)
