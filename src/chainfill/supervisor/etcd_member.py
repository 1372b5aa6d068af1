"""Starts and maintains one member of the bundled etcd.

While the others have a quorum, a restarted member discards its disk, joins as a learner and is promoted
once it has caught up. Without a quorum, `etcd_recovery` decides. A learner copies the Raft leader's
database, so that one is verified before the disk is discarded.

In two cases the member instead keeps its id, and copies the leader's data as a voter. While another peer is
no voter, a second removal would let a minority commit. And a removal leaves two of three peers, which then
are both needed, so it is made only to fence a machine that may still run under that id.

etcd with an empty disk opens its peer port, requests the version of every other member without a timeout,
and answers such requests only afterwards. Two members that start this way at once deadlock. So a member
first reports `JOINING`, then reads the others' reports, and backs off if one of them is starting too.
"""

import asyncio
import contextlib
import logging
import random
import secrets
import signal
import tempfile
import time
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import aiohttp
import msgspec
from pure_protobuf.annotations import uint

from chainfill.metastore.backends.etcd.client import EtcdCallError, EtcdClient
from chainfill.metastore.backends.etcd.messages import (
    Member,
    MemberAddRequest,
    MemberListRequest,
    MemberPromoteRequest,
    MemberRemoveRequest,
    MoveLeaderRequest,
    RangeRequest,
    StatusRequest,
)
from chainfill.metastore.backends.etcd.store import PROBE_KEY, build_logged_read
from chainfill.runtime.errors import ChainfillError
from chainfill.runtime.files import clear_directory, sync_path, write_file
from chainfill.settings import EtcdLocation
from chainfill.supervisor.binaries import Version, parse_version
from chainfill.supervisor.data_directory import METADATA_MARKER_FILE, describe_lost_metadata, record_metadata
from chainfill.supervisor.etcd_disk import (
    DiskOwner,
    EtcdDisk,
    read_boot_id,
    read_directory_id,
    read_disk_owner,
    write_disk_owner,
)
from chainfill.supervisor.etcd_founding import FoundingFile
from chainfill.supervisor.etcd_handover import RaftHandover
from chainfill.supervisor.etcd_program import find_etcd
from chainfill.supervisor.etcd_recovery import (
    BOOTSTRAP_TERM,
    PENDING_FOUNDING_ID,
    MemberReport,
    MemberState,
    StartMode,
    choose_founding_token,
    choose_start_mode,
    exclude_earlier_clusters,
    find_most_advanced,
    has_legacy_id,
    has_losing_token,
    is_outdated_disk_needed,
    may_start_lagging_member,
)
from chainfill.supervisor.etcd_server import CALL_TIMEOUT_SECONDS, get_peer_url, reclaim_space, start_etcd
from chainfill.supervisor.etcd_verification import Verification, verify_members
from chainfill.supervisor.etcd_wal import (
    EMPTY_POSITION,
    LogPosition,
    read_committed_position,
    read_log_position,
    read_member_id,
)
from chainfill.supervisor.peer_reports import PeerReports, describe_failures
from chainfill.supervisor.processes import Process, ProcessSpec, rotate_log
from chainfill.supervisor.topology import DISK_REPORT, NodePlan, Peer, Role, Service, get_quorum
from chainfill.supervisor.waiting import Waiter

logger = logging.getLogger(__name__)

QUORUM_TIMEOUT_SECONDS = 1.0
ELECTION_WAIT_SECONDS = 5.0
MAX_JOIN_BACKOFF_SECONDS = 0.4
FOUNDER_TIMEOUT_SECONDS = 0.5
FOUNDER_POLL_SECONDS = 0.01
MAINTENANCE_INTERVAL_SECONDS = 20.0
DISK_CHECK_INTERVAL_SECONDS = 0.25
CLUSTER_CHECK_INTERVAL_SECONDS = 2.0
VERIFICATION_INTERVAL_SECONDS = 300.0
MAX_VERIFICATION_AGE_SECONDS = 5.0
"""After this time, a member that waits to join or is damaged repeats its verification."""
DAMAGE_REPORT = "damage"
"""Tells a supervisor that its member's database is damaged. It verifies that by itself."""
STOP_TIMEOUT_SECONDS = 1.0
"""Enough to hand over the Raft leadership. etcd keeps trying for seconds if the others stop too."""

Reply = TypeVar("Reply")


class StartPreconditionError(ChainfillError):
    """The member cannot start now. The message says what it waits for."""


class _LeaderTransfer(NamedTuple):
    leader_url: str
    successor_url: str
    successor_id: int


def _get_client_url(peer: Peer) -> str:
    return f"https://{peer.get_address(Service.ETCD_CLIENT)}"


def _are_disjoint(members: Sequence[Member], others: Sequence[Member]) -> bool:
    member_ids, other_ids = ({member.member_id for member in items} for items in (members, others))
    return bool(member_ids and other_ids) and member_ids.isdisjoint(other_ids)


class EtcdMember:
    def __init__(
        self,
        plan: NodePlan,
        client: EtcdClient,
        reports: PeerReports,
        stores_only: bool = False,
    ) -> None:
        """With `stores_only`, the member may found an empty cluster in place of a lost one."""
        self._stores_only = stores_only
        self._plan = plan
        self._program: Path | None = None
        self._client = client
        self._reports = reports
        self._handover = RaftHandover(plan, client, reports)
        self._others = [peer for peer in plan.metadata_peers if peer.name != plan.name]
        self._directory = plan.directory / "metadata"
        self._learner_marker = self._directory / "learner"
        """Exists while the member has certainly never been a voter."""
        self._metadata_marker = plan.directory / METADATA_MARKER_FILE
        self._founding_file = FoundingFile(self._directory)
        self._founding_token = secrets.token_hex(8)
        self._disk: EtcdDisk | None = None
        self._process: Process | None = None
        self._is_damaged = False
        self._next_verification_time = 0.0
        self._leader_verification_deadline = 0.0
        self._log_path = plan.directory / "logs" / "etcd.log"
        self._local_url = f"https://{plan.get_local_address(Service.ETCD_CLIENT)}"
        self._state = MemberState.WAITING
        self._allow_missing_peers = plan.allow_missing_peers
        self._has_tried_disk = self._is_founder = False
        self.is_ready = asyncio.Event()
        """Set once the member has been a voter in a quorum."""
        self.spec = ProcessSpec(
            f"{plan.name}/metadata", Role.METADATA, plan.name, self._directory,
            self._start, self._monitor, self._log_path, STOP_TIMEOUT_SECONDS,
        )  # fmt: skip
        reports.reporters[Role.METADATA] = self._get_report
        reports.reporters[DISK_REPORT] = self._check_health
        reports.reporters[DAMAGE_REPORT] = self._request_verification

    async def find_program(self, asks_peers: bool) -> Path:
        """Return the etcd for the version of the running peers, or else for that of the disk."""
        if self._program is not None:
            return self._program
        owner = read_disk_owner(self._directory)
        replies = await asyncio.gather(
            *(self._fetch_cluster_version(peer) for peer in self._others if asks_peers)
        )
        version = max(filter(None, replies), default=owner.cluster_version if owner else None)
        program = await find_etcd(version, has_log=(self._directory / "member" / "wal").exists())
        if version is not None:
            self._program = program
        return program

    async def _fetch_cluster_version(self, peer: Peer) -> Version | None:
        with contextlib.suppress(StartPreconditionError):
            versions = await self._fetch_from_peer_port(peer, "version", dict[str, Any])
            # A new cluster has no version, and then 3.0 until its leader has heard from all members.
            version = parse_version(versions["etcdcluster"])
            return version if version and version > (3, 0) else parse_version(versions["etcdserver"])
        return None

    async def _get_report(self) -> MemberReport:
        position, committed = await self._read_position(), EMPTY_POSITION
        founding_id = self._founding_file.read_id()
        if has_legacy_id(founding_id):
            committed = min(position, await self._read_committed_position())
        return MemberReport(
            self._state,
            position,
            self._metadata_marker.exists(),
            founding_id,
            self._founding_token,
            committed,
        )

    async def _request_verification(self) -> None:
        self._next_verification_time = 0.0

    async def _check_health(self) -> None:
        if self._is_damaged:
            raise ChainfillError(f"The database in {self._directory} is damaged")
        await self._check_disk()

    async def _check_disk(self) -> None:
        if self._disk is not None and await asyncio.to_thread(self._disk.has_lost_files):
            raise ChainfillError(f"The files in {self._directory} were erased or replaced")

    async def _read_position(self) -> LogPosition:
        if self._learner_marker.exists():
            return EMPTY_POSITION
        return await asyncio.to_thread(read_log_position, self._directory)

    async def _read_committed_position(self) -> LogPosition:
        return await asyncio.to_thread(read_committed_position, self._directory)

    async def _start(self) -> Process:
        waiter = Waiter()
        while True:
            self._state, self._is_founder = MemberState.WAITING, False
            try:
                if (url := await self._find_quorum()) is not None:
                    await self._ensure_intact_leader()
                    return await self._join_as_learner(url)
                has_timed_out = waiter.elapsed_seconds > ELECTION_WAIT_SECONDS
                if self._is_damaged and not has_timed_out:
                    raise StartPreconditionError("its database is damaged, and the others have no leader yet")
                return await self._start_without_quorum(has_timed_out)
            except (StartPreconditionError, EtcdCallError) as error:
                if self._state == MemberState.JOINING:
                    self._state = MemberState.WAITING
                    await asyncio.sleep(random.uniform(0, MAX_JOIN_BACKOFF_SECONDS))
                await waiter.sleep(f"etcd on {self._plan.name} has not started: {error}")
            except (OSError, ChainfillError):
                # The others wait for a member that reports `JOINING`.
                self._state = MemberState.WAITING
                raise

    async def _find_quorum(self) -> str | None:
        """Return the client URL of another member that completes a linearizable read."""
        # A range request can hang for seconds after an election, although there is a quorum.
        request = build_logged_read(RangeRequest(PROBE_KEY.encode()), PROBE_KEY.encode())

        async def read_from(peer: Peer) -> str:
            url = _get_client_url(peer)
            await self._client.call(url, request, QUORUM_TIMEOUT_SECONDS)
            return url

        tasks = [asyncio.create_task(read_from(peer)) for peer in self._others]
        try:
            for read in asyncio.as_completed(tasks):
                with contextlib.suppress(EtcdCallError):
                    return await read
            return None
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    async def _verify_members(self, urls: Iterable[str]) -> Verification:
        assert isinstance(self._plan.stores.metadata, EtcdLocation)
        return await verify_members(self._client, urls, self._plan.stores.metadata.key_prefix)

    async def _ensure_intact_leader(self) -> None:
        """Raise `StartPreconditionError` while a join would replace this disk with a damaged copy."""
        if time.monotonic() < self._leader_verification_deadline:
            return
        peers = {_get_client_url(peer): peer for peer in self._others}
        result = await self._verify_members(peers)
        await self._reports.collect(DAMAGE_REPORT, [peers[url] for url in result.damaged_urls], type(None))
        leader_url = next((url for url, copy in result.copies.items() if copy.is_leader), None)
        if leader_url is None:
            raise StartPreconditionError("the Raft leader does not answer")
        if result.intact_urls and leader_url not in result.intact_urls:
            logger.error(
                "etcd on %s has a damaged database, so another member takes the lead", peers[leader_url].name
            )
            request = MoveLeaderRequest(uint(result.copies[min(result.intact_urls)].member_id))
            await self._client.call(leader_url, request, CALL_TIMEOUT_SECONDS)
            raise StartPreconditionError("the Raft leader's database is damaged")
        if not result.intact_urls and await self._read_position() != EMPTY_POSITION:
            await asyncio.sleep(MAX_VERIFICATION_AGE_SECONDS)
            raise StartPreconditionError(
                "the databases of the other members are damaged or differ, so this one keeps its disk. "
                "See Recovery in docs/deployment.md."
            )
        self._leader_verification_deadline = time.monotonic() + MAX_VERIFICATION_AGE_SECONDS

    async def _verify_own_database(self) -> bool:
        """Return whether it has passed. Rejoin if it is damaged, another is intact and the quorum remains."""
        result = await self._verify_members([self._local_url, *map(_get_client_url, self._others)])
        if self._local_url not in result.copies:
            return False
        self._is_damaged = self._local_url in result.damaged_urls
        peer_count = len(self._plan.metadata_peers)
        if not self._is_damaged:
            return True
        if result.intact_urls and len(result.copies) == peer_count > get_quorum(peer_count):
            self._kill_process("its database is damaged")
        else:
            logger.error("etcd on %s has a damaged database, and cannot replace it now", self._plan.name)
        return False

    async def _join_as_learner(self, url: str) -> Process:
        name = self._plan.name
        self._state = MemberState.JOINING
        # In a smaller cluster, a quorum implies that all other members run.
        has_spare_voter = len(self._others) > get_quorum(len(self._others))
        if has_spare_voter:
            reports, _ = await self._reports.collect(Role.METADATA, self._others, MemberReport)
            if joining := [other for other, report in reports.items() if report.state == MemberState.JOINING]:
                raise StartPreconditionError(f"{', '.join(joining)} joins first")
        members = (await self._client.call(url, MemberListRequest(), CALL_TIMEOUT_SECONDS)).members
        kept = [member for member in members if not member.is_learner and self._get_name(member) != name]
        if len(kept) < len(self._others):
            if name in self._get_voters(members):
                if (transfer := await self._plan_leader_transfer()) is None:
                    raise StartPreconditionError(
                        "it needs a Raft leader and another voter with an intact database"
                    )
                self._discard_disk()
                self._founding_file.write_id(None)
                await self._founding_file.update_id(self._client, transfer.successor_url)
                return await self._rejoin_as_voter(members, transfer)
            raise StartPreconditionError(
                "another member has to join first, or a minority could commit writes"
            )
        if (
            not has_spare_voter
            and self._owns_voter(members)
            and (transfer := await self._plan_leader_transfer())
        ):
            return await self._rejoin_as_voter(members, transfer)
        # etcd allows one learner, so one that another node left behind is removed too.
        for member in members:
            if member not in kept:
                await self._client.call(url, MemberRemoveRequest(member.member_id), CALL_TIMEOUT_SECONDS)
        write_file(self._learner_marker, b"")
        clear_directory(self._directory / "member")
        self._founding_file.write_id(None)
        request = MemberAddRequest([get_peer_url(self._plan, self._plan.peer)], is_learner=True)
        members = (await self._client.call(url, request, CALL_TIMEOUT_SECONDS)).members
        logger.info("etcd on %s joins as a learner", name)
        return await self._launch(members)

    def _owns_voter(self, members: Sequence[Member]) -> bool:
        """Tell whether the voter with this node's name has last run here, so that it runs nowhere else."""
        owner = read_disk_owner(self._directory)
        voter_ids = [member.member_id for member in members if not member.is_learner]
        return owner is not None and owner.has_stopped(self._plan.directory) and owner.member_id in voter_ids

    async def _plan_leader_transfer(self) -> _LeaderTransfer | None:
        result = await self._verify_members(map(_get_client_url, self._others))
        leader_urls = {url for url, copy in result.copies.items() if copy.is_leader}
        successor_urls = set(result.intact_urls or result.copies) - leader_urls
        if len(leader_urls) != 1 or not successor_urls:
            return None
        return _LeaderTransfer(min(leader_urls), url := min(successor_urls), result.copies[url].member_id)

    async def _rejoin_as_voter(self, members: Sequence[Member], transfer: _LeaderTransfer) -> Process:
        """Start with an empty disk under the current member id.

        The other voters have committed an entry since this member stopped. So a quorum without it holds each
        entry that it has acknowledged, and refuses each candidate for which it has voted.
        """
        # A leader remembers the end of each voter's log, and etcd panics if its own is shorter.
        request = MoveLeaderRequest(uint(transfer.successor_id))
        await self._client.call(transfer.leader_url, request, CALL_TIMEOUT_SECONDS)
        self._discard_disk()
        process = await self._launch(members)
        logger.info("etcd on %s rejoins under its member id", self._plan.name)
        return process

    async def _start_without_quorum(self, has_timed_out: bool) -> Process:
        reports = await self._collect_reports(has_timed_out)
        mode = choose_start_mode(self._plan.name, reports)
        if mode == StartMode.LAGGING:
            return await self._start_as_lagging_member(reports, has_timed_out)
        if mode == StartMode.BOOTSTRAP:
            if not self._stores_only and any(report.has_had_metadata for report in reports.values()):
                raise StartPreconditionError(
                    describe_lost_metadata("the disks of all members", self._metadata_marker)
                    + " Start all peers with --stores-only for a restore."
                )
            self._founding_token = choose_founding_token(reports)
            self._discard_disk()
            self._founding_file.write_id(PENDING_FOUNDING_ID)
            # From here on, a founder that arrives later takes this token.
            self._state, self._is_founder = MemberState.RUNNING, True
            await self._wait_for_previous_founder()
        process = await self._launch(None)
        self._state = MemberState.RUNNING
        return process

    async def _wait_for_previous_founder(self) -> None:
        """A new member asks each peer for the member list, and waits 1 s for one that is starting too."""
        index = [peer.name for peer in self._plan.metadata_peers].index(self._plan.name)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(index * FOUNDER_TIMEOUT_SECONDS):
                while index:
                    with contextlib.suppress(StartPreconditionError):
                        await self._fetch_members(self._plan.metadata_peers[index - 1])
                        return
                    await asyncio.sleep(FOUNDER_POLL_SECONDS)

    async def _collect_reports(self, has_timed_out: bool) -> dict[str, MemberReport]:
        """Return the reports of all members. This one counts as waiting, even while it reports `JOINING`."""
        reports, failures = await self._reports.collect(Role.METADATA, self._others, MemberReport)
        reports[self._plan.name] = msgspec.structs.replace(
            await self._get_report(), state=MemberState.WAITING
        )
        has_majority = len(reports) >= get_quorum(len(self._plan.metadata_peers))
        if failures and not (self._allow_missing_peers and has_majority and has_timed_out):
            raise StartPreconditionError(
                f"without a quorum it needs all peers, and misses {describe_failures(failures)}. "
                "If they are lost, start the remaining majority with --allow-missing-peers."
            )
        if (comparable := exclude_earlier_clusters(reports, len(self._plan.metadata_peers))) is None:
            ids = "; ".join(
                f"{name} has founding id {report.founding_id or 'none'}, term {report.position.term} "
                f"and index {report.position.entry_index}"
                for name, report in sorted(reports.items())
            )
            raise StartPreconditionError(
                f"the disks may be from before and after a restore ({ids}). Stop the nodes whose disk "
                "is from before it or is an old copy, and move their metadata directories away."
            )
        return comparable

    async def _start_as_lagging_member(
        self, reports: dict[str, MemberReport], has_timed_out: bool
    ) -> Process:
        await self._check_start_rules(reports, has_timed_out)
        self._state = MemberState.JOINING
        reports = await self._collect_reports(has_timed_out)
        members, accepts_empty_disks = await self._check_start_rules(reports, has_timed_out)
        is_disk_needed = not accepts_empty_disks or is_outdated_disk_needed(self._get_voters(members))
        if not (is_disk_needed and await self._is_disk_usable(reports[self._plan.name].position, members)):
            logger.info(
                "etcd on %s discards its outdated log and copies the most recent one", self._plan.name
            )
            self._discard_disk()
            self._founding_file.write_id(reports[min(find_most_advanced(reports))].founding_id)
        self._has_tried_disk = True
        return await self._launch(members)

    async def _is_disk_usable(self, position: LogPosition, members: Sequence[Member]) -> bool:
        # etcd exits if the disk is damaged or belongs to a removed member. A learner's has another member id.
        if self._has_tried_disk or position == EMPTY_POSITION:
            return False
        if position.term > BOOTSTRAP_TERM:
            return True
        # A founder with another token has another member id.
        member_id = await asyncio.to_thread(read_member_id, self._directory)
        return any(member.member_id == member_id for member in members)

    async def _check_start_rules(
        self, reports: dict[str, MemberReport], has_timed_out: bool
    ) -> tuple[list[Member], bool]:
        """Return the members to join and whether an empty disk can, or raise `StartPreconditionError`."""
        peer, members = await self._get_configuration(reports)
        voters, most_advanced = self._get_voters(members), find_most_advanced(reports)
        if most_advanced.isdisjoint(voters):
            raise StartPreconditionError(
                f"etcd on {', '.join(sorted(most_advanced))} has the most recent log and is no voter. "
                "If this persists and no other disk is old, stop that node and delete its metadata directory."
            )
        accepts_empty_disks = await self._has_cluster_version(peer)
        if not may_start_lagging_member(self._plan.name, reports, voters, has_timed_out, accepts_empty_disks):
            raise StartPreconditionError(
                "other members have more recent logs and have to elect a leader first"
            )
        if not accepts_empty_disks and reports[self._plan.name].position == EMPTY_POSITION:
            raise StartPreconditionError(
                f"etcd on {peer.name} stopped right after the founding, and accepts no empty disk. If this "
                "persists, move all metadata directories away, and repeat the first start or the restore."
            )
        return members, accepts_empty_disks

    def _get_voters(self, members: Sequence[Member]) -> list[str]:
        return [self._get_name(member) for member in members if not member.is_learner]

    def _discard_disk(self) -> None:
        clear_directory(self._directory / "member")
        self._learner_marker.unlink(missing_ok=True)

    async def _get_configuration(self, reports: dict[str, MemberReport]) -> tuple[Peer, list[Member]]:
        """Return a most advanced peer and its list of members. Its peer port answers without a quorum."""
        running = [
            peer for peer in self._others
            if peer.name in reports and reports[peer.name].state != MemberState.WAITING
        ]  # fmt: skip
        # All must answer: a paused one may hold unprocessed votes, and a starting one causes a deadlock.
        configurations = {peer: await self._fetch_members(peer) for peer in running}
        most_advanced = sorted(find_most_advanced(reports))
        for peer in sorted(running, key=lambda peer: peer.name):
            if peer.name in most_advanced:
                # An empty member takes the cluster id of the first peer that answers.
                for other, members in configurations.items():
                    if _are_disjoint(members, configurations[peer]):
                        raise StartPreconditionError(f"etcd on {other.name} belongs to another cluster")
                return peer, configurations[peer]
        raise StartPreconditionError(
            f"etcd on {', '.join(most_advanced)} has the most recent log and is not running"
        )

    async def _fetch_members(self, peer: Peer) -> list[Member]:
        return [
            Member(item["id"], item.get("name", ""), item["peerURLs"], item.get("isLearner", False))
            for item in await self._fetch_from_peer_port(peer, "members", list[dict[str, Any]])
        ]

    async def _has_cluster_version(self, peer: Peer) -> bool:
        """The first leader commits it, up to 10 s after its election if a peer hangs."""
        versions = await self._fetch_from_peer_port(peer, "version", dict[str, Any])
        return bool(versions["etcdcluster"] != "not_decided")

    async def _fetch_from_peer_port(self, peer: Peer, path: str, reply_type: type[Reply]) -> Reply:
        url = get_peer_url(self._plan, peer)
        connector: aiohttp.BaseConnector
        with tempfile.TemporaryDirectory() as link_directory:
            if self._plan.peer_socket_directory is None:
                connector = aiohttp.TCPConnector(ssl=self._reports.client_context)
            else:
                # A socket's path is limited to about 100 bytes, and the data directory's is not.
                link = Path(link_directory) / "socket"
                link.symlink_to(self._plan.peer_socket_directory / url.removeprefix("unix://"))
                connector, url = aiohttp.UnixConnector(str(link)), "http://localhost"
            timeout = aiohttp.ClientTimeout(total=QUORUM_TIMEOUT_SECONDS)
            try:
                async with (
                    aiohttp.ClientSession(connector=connector, timeout=timeout) as session,
                    session.get(f"{url}/{path}") as response,
                ):
                    return msgspec.json.decode(await response.read(), type=reply_type)
            except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
                raise StartPreconditionError(
                    f"etcd on {peer.name} does not answer: {str(error) or 'timeout'}"
                ) from error

    def _get_name(self, member: Member) -> str:
        names = (
            peer.name
            for peer in self._plan.metadata_peers
            if get_peer_url(self._plan, peer) in member.peer_urls
        )
        return next(names, member.name)

    async def _launch(self, members: Sequence[Member] | None) -> Process:
        """Start etcd. With an empty disk it joins `members`, or founds the cluster if that is None."""
        peer_urls = {peer.name: get_peer_url(self._plan, peer) for peer in self._plan.metadata_peers}
        if members is not None:
            peer_urls = {self._get_name(member): member.peer_urls[0] for member in members}
        program = await self.find_program(asks_peers=members is not None)
        self._disk = EtcdDisk(self._directory)
        self._is_damaged = False
        self._next_verification_time = self._leader_verification_deadline = 0.0
        self._process = await start_etcd(
            self._plan,
            program,
            self._directory,
            self._log_path,
            peer_urls,
            is_new_cluster=members is None,
            founding_token=self._founding_token,
        )
        return self._process

    async def _monitor(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._watch_disk())
            group.create_task(self._maintain_member())
            group.create_task(self._watch_database())
            group.create_task(self._watch_cluster())
            group.create_task(self._handover.run())

    async def _watch_cluster(self) -> None:
        while True:
            await asyncio.sleep(CLUSTER_CHECK_INTERVAL_SECONDS)
            with contextlib.suppress(StartPreconditionError, EtcdCallError, OSError):
                if await self._is_in_another_cluster():
                    self._kill_process("the other peers have founded another cluster, as for a restore")

    async def _is_in_another_cluster(self) -> bool:
        """Tell whether this member has no leader, and the other peers belong to another cluster."""
        with contextlib.suppress(EtcdCallError):
            if (await self._client.call(self._local_url, StatusRequest(), CALL_TIMEOUT_SECONDS)).leader_id:
                return False
        if (url := await self._find_quorum()) is not None:
            members = (await self._client.call(url, MemberListRequest(), CALL_TIMEOUT_SECONDS)).members
            return _are_disjoint(members, await self._fetch_members(self._plan.peer))
        name = self._plan.name
        reports, _ = await self._reports.collect(Role.METADATA, self._others, MemberReport)
        reports[name] = await self._get_report()
        if (comparable := exclude_earlier_clusters(reports, len(self._plan.metadata_peers))) is None:
            return False
        return comparable[name] != reports[name] or (self._is_founder and has_losing_token(name, reports))

    async def _watch_database(self) -> None:
        while True:
            # The jitter keeps two damaged members from stopping together, which would end the quorum.
            await asyncio.sleep(random.uniform(0.5, 1) * MAX_VERIFICATION_AGE_SECONDS)
            if self._state == MemberState.RUNNING and time.monotonic() >= self._next_verification_time:
                self._next_verification_time = time.monotonic() + VERIFICATION_INTERVAL_SECONDS
                with contextlib.suppress(EtcdCallError):
                    if await self._verify_own_database():
                        continue
                await self._request_verification()

    async def _watch_disk(self) -> None:
        try:
            while True:
                await self._check_disk()
                await asyncio.sleep(DISK_CHECK_INTERVAL_SECONDS)
        except (ChainfillError, OSError) as error:
            self._kill_process(str(error))

    def _kill_process(self, reason: str) -> None:
        """Its restart copies the other members' data, if they have a quorum."""
        assert self._process is not None
        logger.error("Stopping etcd on %s: %s", self._plan.name, reason)
        with contextlib.suppress(ProcessLookupError):
            self._process.send_signal(signal.SIGKILL)

    async def _maintain_member(self) -> None:
        try:
            waiter = Waiter()
            while True:
                try:
                    await self._become_voter()
                    break
                except (ChainfillError, OSError) as error:
                    rotate_log(self._log_path)
                    await waiter.sleep(f"etcd on {self._plan.name} is not part of a quorum yet: {error}")
            self._state = MemberState.RUNNING
            self._allow_missing_peers = self._has_tried_disk = self._is_founder = False
            self._founding_token = secrets.token_hex(8)
            with contextlib.suppress(EtcdCallError, OSError):
                await self._record_owner()
            self.is_ready.set()
            logger.info("etcd on %s is a voting member", self._plan.name)
            while True:
                with contextlib.suppress(EtcdCallError, OSError):
                    await self._ensure_founding_id()
                    await self._record_owner()
                await asyncio.sleep(MAINTENANCE_INTERVAL_SECONDS)
                rotate_log(self._log_path)
                # Defragmentation blocks a member, so the members take turns.
                turn = int(time.time() / MAINTENANCE_INTERVAL_SECONDS) % len(self._plan.metadata_peers)
                if self._plan.metadata_peers[turn] == self._plan.peer:
                    with contextlib.suppress(EtcdCallError):
                        await reclaim_space(self._client, self._local_url)
        finally:
            self._state = MemberState.WAITING

    async def _record_owner(self) -> None:
        status = await self._client.call(self._local_url, StatusRequest(), CALL_TIMEOUT_SECONDS)
        version = await self._fetch_cluster_version(self._plan.peer)
        if version is not None:
            directory_id = read_directory_id(self._plan.directory)
            owner = DiskOwner(status.header.member_id, read_boot_id(), directory_id, version)
            await asyncio.to_thread(write_disk_owner, self._directory, owner)

    async def _ensure_founding_id(self) -> None:
        """A learner can join before a founder has chosen the id, and an earlier release has chosen none."""
        await self._founding_file.update_id(self._client, self._local_url)
        if self._founding_file.read_id() is None:
            reports, _ = await self._reports.collect(Role.METADATA, self._others, MemberReport)
            # An earlier release would not copy the id, and its disk would then count as empty.
            if all(
                item.founding_token and item.founding_id != PENDING_FOUNDING_ID for item in reports.values()
            ):
                await self._founding_file.update_id(self._client, self._local_url, is_upgrade=True)

    async def _become_voter(self) -> None:
        # A member opens its client port only after it has applied an entry that it proposed itself.
        status = await self._client.call(self._local_url, StatusRequest(), CALL_TIMEOUT_SECONDS)
        self._learner_marker.unlink(missing_ok=True)
        sync_path(self._directory)
        # All files exist now, and a later check must have seen them.
        await self._check_disk()
        record_metadata(self._plan.directory)
        await self._founding_file.update_id(self._client, self._local_url)
        if status.is_learner:
            if (url := await self._find_quorum()) is None:
                raise EtcdCallError(self._local_url, "the other members have no quorum")
            await self._client.call(url, MemberPromoteRequest(status.header.member_id), CALL_TIMEOUT_SECONDS)
