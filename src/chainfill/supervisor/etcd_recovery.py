"""Decides whether a stopped etcd member may start while the others have no quorum. No I/O.

A disk cannot tell that it is an old copy, and a member that forgot entries can elect a leader that lacks
them. So a member starts only after it has heard from all others, and by these rules:

1. A member whose log is at least as advanced as every other log has forgotten nothing. It starts on its disk.
2. The others are *lagging*. Fewer than a quorum of them may run, so each election needs the vote of a most
   advanced member, which Raft gives only to a log as advanced as its own.
3. If lagging members are needed for a quorum, the least advanced ones start, with an empty disk. The logs of
   the others remain, so an entry that was on a majority stays on one. With an even number of voters that does
   not hold, so they first try their own disks, which rule 2 makes safe. They also do so while the cluster
   has no version, since etcd then refuses to start with an empty disk.

The remaining lagging members then find a quorum and join as learners.
"""

from collections.abc import Collection, Mapping
from enum import Enum, StrEnum, auto

from msgspec import Struct
from msgspec.structs import replace

from chainfill.supervisor.etcd_wal import EMPTY_POSITION, LogPosition
from chainfill.supervisor.topology import get_quorum

BOOTSTRAP_TERM = 1
"""The term of the entries that etcd writes by itself before the first election."""
PENDING_FOUNDING_ID = ""
"""Of a member that has founded a cluster, and has not read its id yet."""
UPGRADE_ID_PREFIX = "-"
"""Of the id that a cluster gets at its upgrade. It sorts before the id of any founding."""


class MemberState(StrEnum):
    WAITING = "waiting"
    JOINING = "joining"
    """About to start, or started, as a learner or a lagging member, and not yet a voter in a quorum."""
    RUNNING = "running"


class MemberReport(Struct, frozen=True):
    state: MemberState
    position: LogPosition
    has_had_metadata: bool = False
    """Kept outside the member's disk, so it tells a lost cluster from a new one."""
    founding_id: str | None = None
    """Ordered by the time of the founding. See `etcd_founding`."""
    founding_token: str = ""
    """With which the member has founded a cluster, or else a random proposal. Empty in an earlier release."""
    committed_position: LogPosition = EMPTY_POSITION
    """Set only if `has_legacy_id`."""


def has_legacy_id(founding_id: str | None) -> bool:
    """Tell whether the disk's cluster was founded by an earlier release."""
    return founding_id is None or founding_id.startswith(UPGRADE_ID_PREFIX)


class StartMode(Enum):
    BOOTSTRAP = auto()
    OWN_DISK = auto()
    LAGGING = auto()


def exclude_earlier_clusters(
    reports: Mapping[str, MemberReport], peer_count: int
) -> dict[str, MemberReport] | None:
    """Count the disks from before a restore as empty, since positions compare only within one cluster.

    Return None if the latest cluster is not on a majority: a clock alone must not decide. Without ids,
    return None if the logs may be of different clusters.
    """
    ids = {
        name: report.founding_id or ""
        for name, report in reports.items()
        if report.position != EMPTY_POSITION and report.founding_id != PENDING_FOUNDING_ID
    }
    latest_id, quorum = max(ids.values(), default=""), get_quorum(peer_count)
    earlier = {name for name, founding_id in ids.items() if founding_id != latest_id}
    if not latest_id or len(ids) - len(earlier) < quorum:
        # The members of an upgraded cluster copy its id one after another.
        if earlier and (not has_legacy_id(latest_id) or any(ids[name] for name in earlier)):
            return None
        # In one cluster without old disks, no majority lacks a committed entry.
        committed = max(report.committed_position for report in reports.values())
        if sum(EMPTY_POSITION < report.position < committed for report in reports.values()) >= quorum:
            return None
        earlier = set()
    return {
        name: replace(report, position=EMPTY_POSITION) if name in earlier else report
        for name, report in reports.items()
    }


def find_most_advanced(reports: Mapping[str, MemberReport]) -> set[str]:
    best = max(report.position for report in reports.values())
    return {name for name, report in reports.items() if report.position == best}


def choose_start_mode(name: str, reports: Mapping[str, MemberReport]) -> StartMode:
    """`reports` has all members, `name` included, and was collected after the member had stopped."""
    if all(report.position.term <= BOOTSTRAP_TERM for report in reports.values()):
        return StartMode.BOOTSTRAP
    return StartMode.OWN_DISK if name in find_most_advanced(reports) else StartMode.LAGGING


def choose_founding_token(reports: Mapping[str, MemberReport]) -> str:
    """Return the lowest token of a founder that runs, or else the proposal of the first member.

    An earlier release knows no token, so the others found the cluster without one too.
    """
    tokens = [
        report.founding_token
        for report in reports.values()
        if report.state != MemberState.WAITING or not report.founding_token
    ]
    return min(tokens, default=reports[min(reports)].founding_token)


def has_losing_token(name: str, reports: Mapping[str, MemberReport]) -> bool:
    """Tell whether the running founder `name` has to start again, since others found another cluster."""
    own = reports[name]
    if own.position.term > BOOTSTRAP_TERM:
        return False
    elected_tokens = {
        report.founding_token for report in reports.values() if report.position.term > BOOTSTRAP_TERM
    }
    return own.founding_token not in (elected_tokens or {choose_founding_token(reports)})


def may_start_lagging_member(
    name: str,
    reports: Mapping[str, MemberReport],
    voters: Collection[str],
    has_timed_out: bool,
    accepts_empty_disks: bool = True,
) -> bool:
    """Tell whether the lagging member `name` may start, under its member id in the configuration `voters`.

    `has_timed_out` says that the most advanced members had the time to form a quorum and did not.
    """
    quorum = get_quorum(len(voters))
    most_advanced = find_most_advanced(reports) & set(voters)
    if not most_advanced or (len(most_advanced) >= quorum and not has_timed_out):
        return False
    lagging = [voter for voter in voters if voter in reports and voter not in most_advanced]
    lagging.sort(
        key=lambda voter: (
            reports[voter].state == MemberState.WAITING,
            not accepts_empty_disks and reports[voter].position == EMPTY_POSITION,
            reports[voter].position,
            voter,
        )
    )
    return name in lagging[: quorum - 1]


def is_outdated_disk_needed(voters: Collection[str]) -> bool:
    """Tell whether discarding the disks of the lagging members could leave an entry on a minority."""
    return len(voters) % 2 == 0
