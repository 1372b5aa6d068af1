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
from collections.abc import Mapping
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
SLOW_COMMIT_SECONDS = 0.12
SLOW_PROBE_COUNT = 2
VERDICT_COUNT = 2
"""Consecutive comparisons that must find a successor."""
SAMPLE_COUNT = 3
SAMPLE_SECONDS = 0.25
MIN_SPEEDUP = 3.0
MIN_GAIN_SECONDS = 0.04
COMPARISON_PAUSE_SECONDS = 3.0
MIN_BACKOFF_SECONDS = 20.0
MAX_BACKOFF_SECONDS = 1800.0

_FSYNC_PATTERN = re.compile(rb"^etcd_disk_wal_fsync_duration_seconds_(?:sum|count) (\S+)", re.MULTILINE)


class MemberSpeed(NamedTuple):
    member_id: int
    commit_seconds: float
    """What a commit would take if the member led: an fsync, and round trips to itself and to a quorum."""


def choose_successor(own: MemberSpeed, peers: Mapping[str, MemberSpeed]) -> str | None:
    name = min(peers, key=lambda name: peers[name].commit_seconds, default=None)
    is_faster = name and own.commit_seconds > MIN_SPEEDUP * peers[name].commit_seconds + MIN_GAIN_SECONDS
    return name if is_faster else None


class RaftHandover:
    def __init__(self, plan: NodePlan, client: EtcdClient, reports: PeerReports) -> None:
        self._name = plan.name
        self._client = client
        self._reports = reports
        self._others = [peer for peer in plan.metadata_peers if peer.name != plan.name]
        self._local_url = f"https://{plan.get_local_address(Service.ETCD_CLIENT)}"
        self._backoff_seconds = MIN_BACKOFF_SECONDS
        self._handover_time = -math.inf
        reports.reporters[SPEED_REPORT] = self._measure_speed

    async def run(self) -> None:
        """Run until cancelled."""
        slow_count = 0
        while self._others:
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            with contextlib.suppress(ChainfillError):
                slow_count = slow_count + 1 if await self._is_slow_leader() else 0
                if slow_count >= SLOW_PROBE_COUNT:
                    await self._hand_over()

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

    async def _hand_over(self) -> None:
        for _ in range(VERDICT_COUNT):
            own, (peers, _) = await asyncio.gather(
                self._measure_speed(), self._reports.collect(SPEED_REPORT, self._others, MemberSpeed)
            )
            if (name := choose_successor(own, peers)) is None:
                await asyncio.sleep(COMPARISON_PAUSE_SECONDS)
                return
        assert name is not None
        logger.warning(
            "etcd on %s takes %.0f ms for a commit, and on %s %.0f ms; moving the Raft leadership",
            self._name, 1000 * own.commit_seconds, name, 1000 * peers[name].commit_seconds,
        )  # fmt: skip
        await self._client.call(
            self._local_url, MoveLeaderRequest(uint(peers[name].member_id)), CALL_TIMEOUT_SECONDS
        )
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
        local_seconds, *peer_seconds = await asyncio.gather(*map(self._time_round_trips, urls))
        seconds, count = await self._read_fsync_totals()
        # The probe of the leader or a coordinator's heartbeat has been written meanwhile, unless it hangs.
        fsync_seconds = (
            (seconds - start_seconds) / (count - start_count)
            if count > start_count
            else time.monotonic() - start_time
        )
        quorum_seconds = sorted(peer_seconds)[get_quorum(len(urls)) - 2]
        return MemberSpeed(status.header.member_id, fsync_seconds + local_seconds + quorum_seconds)

    async def _time_round_trips(self, url: str) -> float:
        durations = []
        for _ in range(SAMPLE_COUNT):
            start_time = time.monotonic()
            try:
                await self._client.call(url, StatusRequest(), SAMPLE_SECONDS)
                durations.append(time.monotonic() - start_time)
            except EtcdCallError:
                durations.append(2 * SAMPLE_SECONDS)
            await asyncio.sleep(start_time + SAMPLE_SECONDS - time.monotonic())
        return statistics.median(durations)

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
