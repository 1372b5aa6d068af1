"""Moves the Raft leadership away from an etcd member that commits slowly.

Raft replaces only a leader that misses its heartbeats. One with a disk or a link that is just fast enough
for those can still delay every commit until no head is fresh. So the leader's supervisor times a commit each
second. If these are slow, all members measure their disks and links, and only a much faster one takes over.
"""

import asyncio
import contextlib
import logging
import math
import re
import statistics
import time
from collections import deque
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import aiohttp
from pure_protobuf.annotations import uint

from chainfill.metastore.backends.etcd.client import EtcdCallError, EtcdClient
from chainfill.metastore.backends.etcd.messages import MoveLeaderRequest, RangeRequest, StatusRequest
from chainfill.metastore.backends.etcd.store import PROBE_KEY, build_logged_read
from chainfill.runtime.errors import ChainfillError
from chainfill.supervisor.etcd_server import CALL_TIMEOUT_SECONDS
from chainfill.supervisor.peer_reports import PeerReports
from chainfill.supervisor.topology import NodePlan, Service, get_quorum

logger = logging.getLogger(__name__)

SPEED_REPORT = "speed"
PROBE_INTERVAL_SECONDS = 1.0
SUSPECT_INTERVAL_SECONDS = 0.2
SLOW_COMMIT_SECONDS = 0.05
SLOW_PROBE_COUNT = 2
PROBE_WINDOW_COUNT = 6
VERDICT_COUNT = 2
COMPARISON_COUNT = 3
"""`VERDICT_COUNT` of these must find a successor."""
SAMPLE_COUNT = 12
SAMPLE_INTERVAL_SECONDS = 0.06
SAMPLE_TIMEOUT_SECONDS = 0.4
MIN_SPEEDUP = 3.0
MIN_GAIN_SECONDS = 0.04
MIN_PAUSE_SECONDS = 0.5
MAX_PAUSE_SECONDS = 8.0
"""After comparisons that have found no successor."""
MIN_BACKOFF_SECONDS = 20.0
MAX_BACKOFF_SECONDS = 1800.0
TRANSFER_ATTEMPT_COUNT = 3
TRANSFER_TIMEOUT_SECONDS = 1.0
"""Raft gives a transfer up after one election timeout, but the call would wait for its own."""

_FSYNC_PATTERN = re.compile(rb"^etcd_disk_wal_fsync_duration_seconds_(?:sum|count) (\S+)", re.MULTILINE)


class MemberSpeed(NamedTuple):
    member_id: int
    commit_seconds: float
    """What a commit would take if the member led: an fsync, and round trips to itself and to a quorum."""


def choose_successor(own: MemberSpeed, peers: Mapping[str, MemberSpeed]) -> str | None:
    name = min(peers, key=lambda name: peers[name].commit_seconds, default=None)
    is_faster = name and own.commit_seconds > MIN_SPEEDUP * peers[name].commit_seconds + MIN_GAIN_SECONDS
    return name if is_faster else None


def estimate_round_trips(local: Sequence[float], peers: Sequence[Sequence[float]]) -> float:
    """Return the seconds of a round trip to the own member and of one to a quorum, from concurrent samples.

    A full link queues packets only in bursts, which the median misses. A stall of this process delays the
    `local` samples as well, and so does not count.
    """
    local_median, local_quartile = statistics.quantiles(local)[1:]
    seconds = [
        max(median, quartile - (local_quartile - local_median))
        for _, median, quartile in map(statistics.quantiles, peers)
    ]
    return local_median + sorted(seconds)[get_quorum(len(peers) + 1) - 2]


async def transfer_leadership(client: EtcdClient, url: str, member_id: int) -> bool:
    """Return whether the member at `url` no longer leads. Its slow link can make an attempt time out."""
    for _ in range(TRANSFER_ATTEMPT_COUNT):
        with contextlib.suppress(EtcdCallError):
            await client.call(url, MoveLeaderRequest(uint(member_id)), TRANSFER_TIMEOUT_SECONDS)
            return True
        status = await client.call(url, StatusRequest(), CALL_TIMEOUT_SECONDS)
        if status.leader_id != status.header.member_id:
            return True
    return False


class RaftHandover:
    def __init__(self, plan: NodePlan, client: EtcdClient, reports: PeerReports) -> None:
        self._name = plan.name
        self._client = client
        self._reports = reports
        self._others = [peer for peer in plan.metadata_peers if peer.name != plan.name]
        self._local_url = f"https://{plan.get_local_address(Service.ETCD_CLIENT)}"
        self._backoff_seconds = MIN_BACKOFF_SECONDS
        self._handover_time = -math.inf
        self._pause_seconds = MIN_PAUSE_SECONDS
        reports.reporters[SPEED_REPORT] = self._measure_speed

    async def run(self) -> None:
        """Run until cancelled."""
        results = deque[bool](maxlen=PROBE_WINDOW_COUNT)
        while self._others:
            await asyncio.sleep(SUSPECT_INTERVAL_SECONDS if any(results) else PROBE_INTERVAL_SECONDS)
            with contextlib.suppress(ChainfillError):
                results.append(False)
                results[-1] = await self._is_slow_leader()
                if sum(results) >= SLOW_PROBE_COUNT:
                    results.clear()
                    await self._hand_over()
                elif len(results) == PROBE_WINDOW_COUNT and not any(results):
                    self._pause_seconds = MIN_PAUSE_SECONDS

    async def _is_slow_leader(self) -> bool:
        status = await self._client.call(self._local_url, StatusRequest(), CALL_TIMEOUT_SECONDS)
        if status.leader_id != status.header.member_id:
            return False
        request, start_time = (
            build_logged_read(RangeRequest(PROBE_KEY.encode()), PROBE_KEY.encode()),
            time.monotonic(),
        )
        with contextlib.suppress(EtcdCallError):
            await self._client.call(self._local_url, request, CALL_TIMEOUT_SECONDS)
        return time.monotonic() - start_time > SLOW_COMMIT_SECONDS

    async def _find_successor(self) -> tuple[str, MemberSpeed, MemberSpeed] | None:
        """Return its name, its speed, and that of this member."""
        verdict_count = 0
        for index in range(COMPARISON_COUNT):
            own, (peers, _) = await asyncio.gather(
                self._measure_speed(), self._reports.collect(SPEED_REPORT, self._others, MemberSpeed)
            )
            verdict_count += (name := choose_successor(own, peers)) is not None
            if name is not None and verdict_count >= VERDICT_COUNT:
                return name, peers[name], own
            if index + 1 - verdict_count > COMPARISON_COUNT - VERDICT_COUNT:
                break
        return None

    async def _hand_over(self) -> None:
        if (successor := await self._find_successor()) is None:
            await asyncio.sleep(self._pause_seconds)
            self._pause_seconds = min(2 * self._pause_seconds, MAX_PAUSE_SECONDS)
            return
        name, speed, own = successor
        logger.warning(
            "etcd on %s takes %.0f ms for a commit, and on %s %.0f ms; moving the Raft leadership",
            self._name, 1000 * own.commit_seconds, name, 1000 * speed.commit_seconds,
        )  # fmt: skip
        if not await transfer_leadership(self._client, self._local_url, speed.member_id):
            logger.warning("The Raft leadership has not moved to %s", name)
            return
        # A link may be slow only because its member leads, and then the leadership would go round.
        is_repeated = time.monotonic() - self._handover_time < 3 * self._backoff_seconds
        self._backoff_seconds = (
            min(4 * self._backoff_seconds, MAX_BACKOFF_SECONDS) if is_repeated else MIN_BACKOFF_SECONDS
        )
        self._handover_time = time.monotonic()
        await asyncio.sleep(self._backoff_seconds)

    async def _measure_speed(self) -> MemberSpeed:
        status = await self._client.call(self._local_url, StatusRequest(), CALL_TIMEOUT_SECONDS)
        if status.is_learner:
            raise ChainfillError("a learner cannot lead")
        start_time, (start_seconds, start_count) = time.monotonic(), await self._read_fsync_totals()
        urls = [
            self._local_url,
            *(f"https://{peer.get_address(Service.ETCD_CLIENT)}" for peer in self._others),
        ]
        local, *peers = await asyncio.gather(*map(self._time_round_trips, urls))
        seconds, count = await self._read_fsync_totals()
        # The probe of the leader or a coordinator's heartbeat has been written meanwhile, unless it hangs.
        fsync_seconds = (
            (seconds - start_seconds) / (count - start_count)
            if count > start_count
            else time.monotonic() - start_time
        )
        return MemberSpeed(status.header.member_id, fsync_seconds + estimate_round_trips(local, peers))

    async def _time_round_trips(self, url: str) -> list[float]:
        async def time_call(index: int) -> float:
            await asyncio.sleep(index * SAMPLE_INTERVAL_SECONDS)
            start_time = time.monotonic()
            with contextlib.suppress(EtcdCallError):
                await self._client.call(url, StatusRequest(), SAMPLE_TIMEOUT_SECONDS)
                return time.monotonic() - start_time
            return SAMPLE_TIMEOUT_SECONDS

        return await asyncio.gather(*map(time_call, range(SAMPLE_COUNT)))

    async def _read_fsync_totals(self) -> tuple[float, float]:
        """Return the seconds and the number of the fsyncs of the member's write-ahead log."""
        connector = aiohttp.TCPConnector(ssl=self._reports.client_context)
        try:
            async with (
                aiohttp.ClientSession(
                    connector=connector, timeout=aiohttp.ClientTimeout(CALL_TIMEOUT_SECONDS)
                ) as session,
                session.get(f"{self._local_url}/metrics") as response,
            ):
                seconds, count = map(float, _FSYNC_PATTERN.findall(await response.read()))
        except (aiohttp.ClientError, OSError, ValueError) as error:
            raise ChainfillError(f"Cannot read the metrics of etcd on {self._name}: {error}") from error
        return seconds, count
