"""Checks a history against each promise.

Every answer is reduced to a claim: "these rows are all that match between two positions". The claim
holds on some set of chains, each named by its last block. An empty set is a wrong answer. The other
checks narrow the set: by the earlier pages of the session, by the finalized labels and by time.
"""

import itertools
import math
import operator
import statistics
from collections import Counter
from dataclasses import dataclass, field

import msgspec

from tests.promises.availability import Availability
from tests.promises.config_timeline import ConfigTimeline
from tests.promises.derived import VIEW_KEYS, create_expected_calls, create_expected_groups
from tests.promises.filters import parse_conditions
from tests.promises.history import (
    AGGREGATE_INTERFACES,
    COMMAND_TIMEOUT_FAILURE,
    ROW_FORMATS,
    VIEW_INTERFACES,
    WATCH_INTERFACES,
    Audit,
    ChainAction,
    ConsumerCopy,
    Exchange,
    Fault,
    InitialConfig,
    LogFault,
    Operation,
    ProviderSample,
    RequiredAssurance,
    SinkSnapshot,
    create_aggregate_rows,
    get_address_id,
    read_history,
)
from tests.promises.log_faults import AffectedRows
from tests.promises.node import ROLES
from tests.promises.phases import PHASES, count_faults, count_recheck_faults
from tests.promises.promises import STALENESS_LIMIT_SECONDS, Promise, Violation
from tests.promises.reported_watermarks import ReportedWatermarks
from tests.promises.sink_checks import SinkChecker
from tests.promises.truth import REDUCED_CONFIG_CONDITION, TRUTH_FILE_NAME, BlockTree, ProviderTimeline, Truth

REFUSALS = {(409, "reorg"), (503, "incomplete_range"), (503, "stale_head"), (503, "unavailable")}
ROLLBACK_REASONS = ("reorg", "repair", "config", "restore")
RPC_UNAVAILABLE, RPC_TOO_MANY_RESULTS, RPC_UNCOVERED = -32002, -32005, -32602
ASSURED_BLOCK_FIELDS = ("proven_block", "rechecked_block", "watermark")
ASSURANCE_LEVELS = ("proven", "rechecked", "fetched")
"""In the order of `ASSURED_BLOCK_FIELDS`."""
MAX_RPC_RESULTS = 10_000
MAX_NULL_COUNT_SECONDS = 60
"""Counting rows after a config change may wait for several node faults, but not for good."""
DISK_FAULT_KINDS = ("empty-disk", "old-disk", "flip-bits")
ROW_PROMISES = {"calls": Promise.CALLS, **dict.fromkeys(VIEW_INTERFACES, Promise.VIEW)}
"""By interface, the promise that wrong rows break, unless it is that of events."""
PROCESS_FAULT_KINDS = {f"{kind} {role}" for kind in ("kill", "pause") for role in ROLES}


@dataclass
class Report:
    violations: list[Violation] = field(default_factory=list)
    answer_counts: Counter = field(default_factory=Counter)
    refusal_counts: Counter = field(default_factory=Counter)
    fault_counts: Counter = field(default_factory=Counter)
    """By (kind, phase)."""
    audit_counts: Counter = field(default_factory=Counter)
    head_probe_counts: Counter = field(default_factory=Counter)
    """By whether the probe was answered."""
    availability: Availability = field(default_factory=Availability)
    action_counts: Counter = field(default_factory=Counter)
    operation_counts: Counter = field(default_factory=Counter)
    operation_fault_counts: Counter = field(default_factory=Counter)
    """By kind of operation, the kills and pauses of single processes that began during one."""
    rollback_counts: Counter = field(default_factory=Counter)
    """By (kind of consumer, reason)."""
    removed_log_count: int = 0
    recheck_fault_count: int = 0
    """The faults that began while a recheck of the history was under way."""
    copy_count: int = 0
    sink_snapshot_count: int = 0
    sink_copy_count: int = 0
    """The snapshots of audits, which have all rows."""
    null_count_total: int = 0
    """Statuses without `event_count`, which docs/api.md allows only where rows have to be read."""
    row_count: int = 0
    reorg_count: int = 0
    config_switch_counts: Counter = field(default_factory=Counter)
    """By server."""
    max_staleness: float = 0
    """Seconds from a reorg to the last request that still got its unfinalized blocks."""
    late_rollback_times: set = field(default_factory=set)
    """The times of the reorgs that a status still lacked after the limit. Its server had to refuse."""

    @property
    def broken_promises(self):
        return {violation.promise for violation in self.violations}

    def format(self, example_count=5):
        kinds = sorted({kind for kind, _ in self.fault_counts})
        fault_counts = {kind: [self.fault_counts[kind, phase] for phase in PHASES] for kind in kinds}
        lines = [
            f"faults: {self.fault_counts.total()}; by phase {PHASES}: {fault_counts}",
            f"reorgs: {self.reorg_count}; chain actions: {dict(self.action_counts)}",
            f"config switches: {max(self.config_switch_counts.values(), default=0)}",
            f"answers: {self.answer_counts.total()} with {self.row_count} rows {dict(self.answer_counts)}",
            f"operations: {self.operation_counts.total()} {dict(self.operation_counts)}",
            f"process faults during operations: {dict(self.operation_fault_counts)}",
            f"statuses without an event count: {self.null_count_total}",
            f"faults during a recheck: {self.recheck_fault_count}",
            f"logs that filters and subscriptions removed: {self.removed_log_count}",
            f"consumer copies: {self.copy_count}",
            f"sink snapshots: {self.sink_snapshot_count}; whole copies: {self.sink_copy_count}",
            f"consumer rollbacks: {dict(sorted(self.rollback_counts.items()))}",
            f"refusals: {dict(self.refusal_counts)}",
            f"audits: {dict(self.audit_counts)}",
            f"head probes answered: {self.head_probe_counts[True]} of {self.head_probe_counts.total()}",
            *self.availability.format_lines(),
            f"reorgs that a server had not rolled back within the limit: {len(self.late_rollback_times)}",
            f"latest request answered from an abandoned branch: {self.max_staleness:.2f} s after its reorg",
        ]
        for promise in Promise:
            violations = [violation for violation in self.violations if violation.promise is promise]
            lines.append(f"{len(violations):6} violations of {promise.value}")
            lines += [f"         at {item.time:.3f}: {item.detail}" for item in violations[:example_count]]
        return "\n".join(lines)


@dataclass
class Session:
    """What a paging or streaming client holds."""

    first_position: tuple
    position: tuple
    """The boundary between the rows that it has and those to come."""
    to_block: int | None = None
    """Set while a `next_cursor` is being followed."""
    valid_time: float = 0
    """`to_block` was canonical at this time or later."""
    is_end_finalized: bool = False
    blocks: list | None = None
    """The last blocks of the chains that agree with all its rows. None before the first answer."""
    config_candidates: set = field(default_factory=lambda: {False, True})
    """Whether it reads under the reduced config. Both, until a response names or reveals its config."""
    logs: list = field(default_factory=list)
    """The rows that a filter or a subscription has sent and not removed."""


class BrokenPromiseError(Exception):
    def __init__(self, promise, detail):
        super().__init__(detail)
        self.promise = promise


def require(condition, promise, detail):
    if not condition:
        raise BrokenPromiseError(promise, detail)


def get_position_after(row):
    return (*row[:3], math.inf)


def get_last_block(stop):
    """The highest block that has positions below `stop`."""
    return stop[0] - 1 if len(stop) == 1 else stop[0]


def create_expected_rows(exchange, items):
    request = exchange.request
    if exchange.interface == "calls":
        return create_expected_calls(request["table"], items)
    if exchange.interface in VIEW_INTERFACES:
        return create_expected_groups(items, VIEW_KEYS[request["table"]], request["sum"])
    if exchange.interface == "sql groups":
        return create_expected_groups(items, "address", request["sum"], counts_transactions=True)
    if exchange.interface != "sql aggregate":
        row_format = ROW_FORMATS[exchange.interface]
        return [item.rows[row_format] for item in items]
    total = sum(int(item.values[exchange.request["sum"]]) for item in items)
    return create_aggregate_rows(items and items[-1].position[0], len(items), total)


class Checker:
    def __init__(
        self,
        tree,
        provider,
        configs,
        report,
        operations=(),
        log_faults=(),
        damage_time=math.inf,
        required_assurance="fetched",
        reported_watermarks=None,
    ):
        """`log_faults` are `AffectedRows`. No disk and no provider had wrong data before `damage_time`."""
        self._required_assurance = required_assurance
        self._reported_watermarks = reported_watermarks
        self._damage_time = damage_time
        self._operations = operations
        self._log_faults = log_faults
        self._configs = configs
        self._tree = tree
        self._provider = provider
        self._report = report
        self._sink_checker = SinkChecker(tree, provider, configs, log_faults)
        self._sessions = {}
        self._failed_sessions = set()
        self._progress_by_server = {}
        self._finality_by_server = {}
        self._config_by_server = {}
        self._config_versions = set()
        self._null_count_time_by_server = {}

    def check_exchange(self, exchange):
        if exchange.session in self._failed_sessions:
            return
        if exchange.reader == "head probe":
            self._report.head_probe_counts[exchange.is_answered] += 1
        try:
            if not exchange.is_answered:
                self._check_refusal(exchange)
                return
            self._report.answer_counts[exchange.interface] += 1
            self._report.row_count += len(exchange.rows)
            if exchange.interface == "status":
                self._check_status(exchange)
            elif exchange.interface == "stream":
                self._check_message(exchange)
            elif exchange.interface in WATCH_INTERFACES:
                self._check_log_changes(exchange)
            else:
                self._check_page(exchange)
        except BrokenPromiseError as error:
            if exchange.session:
                self._failed_sessions.add(exchange.session)
            detail = (
                f"{error}; {exchange.reader} session {exchange.session} on server {exchange.server} sent "
                f"{exchange.request} and got {exchange.status} {exchange.response} "
                f"after {exchange.received - exchange.sent:.3f} s"
            )
            self._report.violations.append(Violation(error.promise, exchange.sent, detail))

    def check_copy(self, copy):
        """Unlike an answer, a copy gets no allowance for a faulty provider."""
        self._report.copy_count += 1
        conditions = parse_conditions(copy.request)
        if self._configs.is_reduced(copy.config_version):
            conditions.append(REDUCED_CONFIG_CONDITION)
        collection = "children" if copy.collection == "children" else "events"
        start, expected_rows = (copy.request.get("from_block", 0),), {}
        for block in self._tree.list_blocks(copy.to_block):
            items = self._tree.list_items(block, collection, conditions, start, (copy.to_block + 1,))
            expected_rows[block] = [item.rows[ROW_FORMATS[copy.collection]] for item in items]
        if copy.rows not in expected_rows.values():
            difference = self._describe_difference(copy.rows, expected_rows or {None: []})
            detail = f"{copy.consumer} after {copy.operation}: {copy.collection} {copy.request}: {difference}"
            self._report.violations.append(Violation(Promise.COPY, copy.time, detail))

    def check_snapshot(self, snapshot):
        self._report.sink_snapshot_count += 1
        self._report.sink_copy_count += bool(snapshot.operation)
        if failure := self._sink_checker.find_violation(snapshot):
            detail = f"sink under config {snapshot.config_version} after {snapshot.operation}: {failure}"
            self._report.violations.append(Violation(Promise.SINK, snapshot.time, detail))

    def _has_operation(self, kinds, start, end):
        return any(
            item.kind in kinds and item.start <= end and start <= item.end for item in self._operations
        )

    def _list_log_faults(self, exchange):
        return [fault for fault in self._log_faults if fault.overlaps(exchange.sent, exchange.received)]

    def _check_reason(self, exchange, rollback):
        reason = rollback.get("reason")
        require(reason in ROLLBACK_REASONS, Promise.REFUSALS, "undocumented reason")
        has_cause = reason != "restore" or self._has_operation(["restore"], 0, exchange.received)
        require(has_cause, Promise.REFUSALS, "nothing was restored")
        if reason == "repair" and exchange.received < self._damage_time:
            has_cause = self._has_operation(["repair", "restore", "prune"], 0, exchange.received)
            require(has_cause, Promise.REFUSALS, "nothing was repaired or damaged")
        if exchange.reader.endswith("consumer"):
            self._report.rollback_counts[exchange.reader, reason] += 1

    def _check_refusal(self, exchange):
        error = exchange.response.get("error", {})
        code = error.get("code")
        self._report.refusal_counts[str(code) if exchange.status else "no response"] += 1
        is_documented = (exchange.status, code) in REFUSALS or (
            exchange.interface == "rpc" and self._has_rpc_refusal_cause(exchange, code)
        )
        if exchange.interface in WATCH_INTERFACES and exchange.status == 200:
            # A faulty provider may have omitted the creation of one of the watched children.
            is_uncovered = code == RPC_UNCOVERED and self._list_log_faults(exchange)
            is_documented = exchange.is_filter_lost or code == RPC_UNAVAILABLE or is_uncovered
        elif (exchange.status, code) == (400, "invalid_request"):
            is_valid = self._is_valid_initially(exchange.request) or self._configs.is_after_switch(exchange)
            is_documented = not is_valid
        elif not exchange.status:
            failure = exchange.response["failure"]
            is_documented = "Traceback" not in failure and failure != COMMAND_TIMEOUT_FAILURE
        require(is_documented, Promise.REFUSALS, "undocumented refusal")
        require("lacks_retry_after" not in exchange.response, Promise.REFUSALS, "no Retry-After header")
        if code != "reorg":
            return
        self._check_reason(exchange, error)
        if (session := self._sessions.get(exchange.session)) and session.blocks:
            ancestor = error["ancestor_block"]
            is_shared = error["reason"] != "reorg" or any(
                self._is_shared(block, ancestor, exchange.received) for block in session.blocks
            )
            require(is_shared, Promise.ANCESTOR, f"no branch after {session.blocks} has its block {ancestor}")
            self._roll_back(session, ancestor)

    def _has_rpc_refusal_cause(self, exchange, code):
        """The reader takes the address, the event and `from_block` from one event that it has received."""
        if code not in (RPC_TOO_MANY_RESULTS, RPC_UNCOVERED):
            return code == RPC_UNAVAILABLE
        request = exchange.request
        conditions, first_block = parse_conditions(request), request["from_block"]
        last_block = request["to_block"] if code == RPC_TOO_MANY_RESULTS else first_block
        address_id = get_address_id(request["address"])
        if any(fault.contains_log(first_block, address_id) for fault in self._log_faults):
            return True
        may_be_reduced = self._configs.initial_config.is_reduced and not self._configs.is_after_switch(
            exchange
        )
        if code == RPC_UNCOVERED and may_be_reduced:
            conditions.append(REDUCED_CONFIG_CONDITION)
        counts = [
            len(self._tree.list_items(block, "events", conditions, (first_block,), (last_block + 1,)))
            for block in self._tree.list_blocks(last_block)
            if self._provider.get_last_canonical_time(block, exchange.received) > -math.inf
        ]
        # A filter is covered on each chain that has its event in `from_block`.
        return any(count > MAX_RPC_RESULTS if code == RPC_TOO_MANY_RESULTS else not count for count in counts)

    def _is_valid_initially(self, request):
        """Whether the initial config has the sources, the events and the arguments that `request` names."""
        operands = {name: operand for name, _, operand in parse_conditions(request)}
        events = self._configs.initial_config.events
        for index, name in enumerate(("source", "event")):
            if name in operands:
                events = [event for event in events if event[index] in operands[name]]
                if {event[index] for event in events} != set(operands[name]):
                    return False
        names = {name for name in operands if name.startswith("args.")}
        return any(names.issubset(arguments) for _, _, arguments in events)

    def _is_shared(self, block, ancestor_number, time):
        """Whether a branch that followed that of `block` contains its ancestor."""
        ancestor = self._tree.get_ancestor(block, ancestor_number)
        periods = [period for period in self._provider.periods if period.start <= time]
        first_index = next(i for i, p in enumerate(periods) if self._provider.is_canonical_in(p, block))
        later_periods = periods[first_index + 1 :] or periods[-1:]
        return any(self._provider.is_canonical_in(period, ancestor) for period in later_periods)

    def _roll_back(self, session, ancestor):
        session.position = max(min(session.position, (ancestor + 1,)), session.first_position)
        session.to_block = None
        if session.position == session.first_position:
            session.blocks = None
        elif session.blocks:
            session.blocks = list({self._tree.get_ancestor(block, ancestor) for block in session.blocks})

    def _check_monotonicity(self, exchange):
        previous = self._progress_by_server.get(exchange.server, exchange)
        self._progress_by_server[exchange.server] = exchange
        # A new term raises only the epoch, which does not excuse a lower watermark.
        is_restored = self._has_operation(["restore"], previous.sent, exchange.received)
        for counter in ["branch_epoch"] if is_restored else ["branch_epoch", "rollback_count"]:
            before, after = (
                (status[counter], -1 if status["watermark"] is None else status["watermark"])
                for status in (previous.response, exchange.response)
            )
            require(after >= before, Promise.MONOTONIC, f"({counter}, watermark) was {before} before")

    def _check_assurance(self, exchange):
        status, previous = exchange.response, self._progress_by_server.get(exchange.server, exchange)
        blocks, previous_blocks = (
            [-1 if item.get(name) is None else item[name] for name in ASSURED_BLOCK_FIELDS]
            for item in (status, previous.response)
        )
        require(blocks == sorted(blocks), Promise.ASSURED, f"expected ascending {ASSURED_BLOCK_FIELDS}")
        require(
            blocks[ASSURANCE_LEVELS.index(self._required_assurance)] == blocks[-1],
            Promise.REQUIRED,
            f"the config requires {self._required_assurance}",
        )
        is_changed = self._has_operation(["restore"], previous.sent, exchange.received) or any(
            status[name] != previous.response[name] for name in ("rollback_count", "config_version")
        )
        has_fallen = any(map(operator.lt, blocks[:2], previous_blocks))
        if has_fallen and not is_changed:
            self._progress_by_server[exchange.server] = exchange
            raise BrokenPromiseError(Promise.ASSURED, f"{ASSURED_BLOCK_FIELDS} were {previous_blocks} before")

    def _check_status(self, exchange):
        status = exchange.response
        self._check_assurance(exchange)
        self._check_monotonicity(exchange)
        self._check_finality(exchange)
        if status["watermark"] is None:
            return
        version = status["config_version"]
        if self._config_by_server.get(exchange.server, version) != version:
            self._report.config_switch_counts[exchange.server] += 1
        self._config_by_server[exchange.server] = version
        self._config_versions.add(version)
        blocks = self._tree.list_blocks(status["watermark"])
        if status["watermark_hash"] is not None:
            blocks = [
                block for block in blocks if block == self._tree.blocks_by_hash.get(status["watermark_hash"])
            ]
            require(blocks, Promise.COUNTS, "watermark_hash is not a hash of the block at the watermark")
        counts = [self._tree.count_events(block, self._configs.is_reduced(version)) for block in blocks]
        is_right = status["event_count"] in counts or any(
            fault.affects_range(0, status["watermark"])
            and not fault.is_excluded_by(status.get("proven_block"))
            for fault in self._list_log_faults(exchange)
        )
        null_count_time = self._null_count_time_by_server.pop(exchange.server, exchange.received)
        if status["event_count"] is None:
            self._report.null_count_total += 1
            self._null_count_time_by_server[exchange.server] = null_count_time
            is_overdue = exchange.sent - null_count_time > MAX_NULL_COUNT_SECONDS
            needs_rows = len(self._config_versions) > 1 or self._required_assurance != "fetched"
            is_right = needs_rows and not is_overdue
        require(is_right, Promise.COUNTS, f"expected an event_count in {counts}")
        self._check_labels(exchange, blocks)
        reorg_time = max(self._provider.get_last_canonical_time(block, exchange.received) for block in blocks)
        if exchange.sent - reorg_time > STALENESS_LIMIT_SECONDS:
            self._report.late_rollback_times.add(reorg_time)

    def _check_finality(self, exchange):
        status = exchange.response
        finalized_block = status["finalized_block"] or 0
        # One repair can cause two rollbacks with the same text.
        error = status["last_error"] and (status["last_error"], status["last_error_time"])
        previous_block, known_errors, previous_time = self._finality_by_server.get(
            exchange.server, (0, {None}, 0)
        )
        self._finality_by_server[exchange.server] = finalized_block, known_errors | {error}, exchange.sent
        require(
            finalized_block >= previous_block
            or error not in known_errors
            or self._has_operation(["restore"], previous_time, exchange.received),
            Promise.FINALITY,
            f"finalized_block was {previous_block} before",
        )

    def _get_session(self, exchange):
        start = (exchange.request.get("from_block", 0),)
        session = Session(start, start)
        return self._sessions.setdefault(exchange.session, session) if exchange.session else session

    def _check_page(self, exchange):
        """A page of events or children, an export, or the result of eth_getLogs or SQL."""
        request, response, rows = exchange.request, exchange.response, exchange.rows
        session = self._get_session(exchange)
        to_block, is_first_page = response["to_block"], session.to_block is None
        if is_first_page:
            # A reorg that moves the end may be older than the first page, by as much as that may be stale.
            session.valid_time = exchange.sent - STALENESS_LIMIT_SECONDS
            session.is_end_finalized = to_block <= (response.get("finalized_block") or 0)
            # eth_getLogs names no config, and must return all that a node would.
            is_reduced = self._configs.is_reduced(response.get("config_version"))
            is_outdated = is_reduced and self._configs.is_after_switch(exchange)
            require(not is_outdated, Promise.CONFIG, "the initial config answers")
            session.config_candidates = {is_reduced}
            self._check_range_end(exchange)
        elif to_block != session.to_block:
            is_replaced = self._provider.was_replaced(session.to_block, session.valid_time, exchange.received)
            if session.is_end_finalized and not is_replaced:
                # Only a reorg below finality has no time limit.
                finality_time = self._provider.get_finality_time(session.to_block)
                is_replaced = self._provider.was_replaced(session.to_block, finality_time, exchange.received)
            is_replaced |= self._has_operation(["repair", "restore"], session.valid_time, exchange.received)
            require(is_replaced, Promise.RANGE, f"page 1 had to_block {session.to_block}")
            self._check_range_end(exchange)
        is_partial = bool(response.get("next_cursor") or response.get("aborted"))
        if request.get("order") == "desc":
            stop = (to_block + 1,) if is_first_page else session.position
            start = (rows[-1][:3] if rows else stop) if is_partial else session.first_position
            session.position, rows = start, rows[::-1]
        else:
            start = session.position
            stop = (get_position_after(rows[-1]) if rows else start) if is_partial else (to_block + 1,)
            session.position = max(start, stop)
        session.to_block = to_block if is_partial else None
        require(not rows or rows[-1][0] <= to_block, Promise.RANGE, "a row is above to_block")
        if "block_hash" in request and not rows:
            is_affected = any(
                fault.contains_log(to_block, get_address_id(request["address"])) for fault in self._log_faults
            )
            require(is_affected, Promise.COMPLETE, "the block has a matching event")
        if blocks := self._check_claim(exchange, session, rows, start, stop):
            self._check_freshness(exchange, blocks)

    def _check_range_end(self, exchange):
        requested, to_block = exchange.request["to_block"], exchange.response["to_block"]
        if requested in ("latest", "watermark") and self._reported_watermarks:
            watermark = self._reported_watermarks.get_minimum(exchange)
            require(to_block >= watermark, Promise.REPORTED, f"a status had the watermark {watermark}")
        if isinstance(requested, int):
            require(to_block == requested, Promise.RANGE, "to_block is not the requested one")
        elif requested == "latest":
            head = self._provider.get_lowest_head(exchange.sent - STALENESS_LIMIT_SECONDS, exchange.received)
            require(to_block >= head, Promise.LATEST, f"the provider's head was at least {head}")
        elif requested == "finalized":
            finalized_block = self._provider.get_finalized_block(exchange.received)
            require(to_block <= finalized_block, Promise.LABELED, f"the provider finalized {finalized_block}")

    def _check_message(self, exchange):
        message = exchange.response
        session = self._get_session(exchange)
        if message["type"] == "rollback":
            self._check_reason(exchange, message)
            self._roll_back(session, message["ancestor_block"])
        elif message["type"] == "config":
            self._check_progress(exchange, session)
            session.config_candidates = {self._configs.is_reduced(message["config_version"])}
        elif message["type"] == "finalized" and session.blocks:
            self._check_labels(exchange, session.blocks)
        elif message["type"] in ("events", "heartbeat"):
            is_allowed = (
                exchange.request.get("to_block") != "finalized" or not exchange.first_unfinalized_label
            )
            require(is_allowed, Promise.LABELED, "a stream of finalized events has an unfinalized one")
            self._check_progress(exchange, session)
            if session.blocks and not message.get("stale"):
                self._check_freshness(exchange, session.blocks)

    def _check_log_changes(self, exchange):
        """A response claims the positions through its last log. One without a log confirms the held ones."""
        session, rows = self._get_session(exchange), exchange.rows
        for row in exchange.removed_rows:
            require(
                session.logs[-1:] == [row], Promise.REMOVED, f"{row} is not the last of {session.logs[-3:]}"
            )
            session.logs.pop()
            self._report.removed_log_count += 1
        if exchange.removed_rows:
            self._roll_back(session, session.logs[-1][0] if session.logs else -1)
            session.position = (
                get_position_after(session.logs[-1]) if session.logs else session.first_position
            )
        if rows:
            start, session.position = session.position, get_position_after(rows[-1])
            self._check_claim(exchange, session, rows, start, session.position)
            session.logs += rows
        # A subscription is silent while its logs are unconfirmed, which a client can't tell from a delay.
        # A poll with only removals is a rollback message, and confirms nothing.
        if exchange.interface == "log filter" and session.blocks and (rows or not exchange.removed_rows):
            self._check_freshness(exchange, session.blocks)

    def _check_progress(self, exchange, session):
        start, rows, to_block = session.position, exchange.rows, exchange.response.get("to_block")
        if to_block is not None:
            session.position = max(start, (to_block + 1,))
        if rows:
            session.position = max(session.position, get_position_after(rows[-1]))
        self._check_claim(exchange, session, rows, start, session.position)

    def _check_claim(self, exchange, session, rows, start, stop):
        """Return the last blocks of the chains on which `rows` are those with `start <= row < stop`."""
        if start >= stop:
            require(not rows, Promise.COMPLETE, f"rows {rows[:3]} repeat or lie outside the range")
            return []
        collection = "children" if exchange.interface == "children" else "events"
        conditions, expected_rows = parse_conditions(exchange.request), {}
        for block in self._tree.list_blocks(get_last_block(stop)):
            if self._provider.get_last_canonical_time(block, exchange.received) > -math.inf:
                for is_reduced in session.config_candidates:
                    scope = [REDUCED_CONFIG_CONDITION] if is_reduced else []
                    items = self._tree.list_items(block, collection, conditions + scope, start, stop)
                    expected_rows[block, is_reduced] = create_expected_rows(exchange, items)
        require(expected_rows, Promise.RANGE, f"block {get_last_block(stop)} did not exist yet")
        for fault in self._list_log_faults(exchange):
            require(rows == sorted(set(rows)), Promise.COMPLETE, "rows repeat or are out of order")
            if not fault.affects_range(start[0], get_last_block(stop)):
                continue
            # An aggregate cannot be split into affected and other rows.
            remove_rows = (lambda _: []) if exchange.interface in AGGREGATE_INTERFACES else fault.remove_from
            rows = remove_rows(rows)
            expected_rows = {key: remove_rows(expected) for key, expected in expected_rows.items()}
        matches = [key for key, expected in expected_rows.items() if expected == rows]
        if not matches:
            error = self._describe_difference(rows, expected_rows)
            raise BrokenPromiseError(ROW_PROMISES.get(exchange.interface, error.promise), str(error))
        blocks = list({block for block, _ in matches})
        session.config_candidates = {is_reduced for _, is_reduced in matches}
        if session.blocks is not None:
            pairs = [
                (new, old) for new in blocks for old in session.blocks if self._tree.is_one_chain(new, old)
            ]
            require(pairs, Promise.ONE_BRANCH, f"rows of {blocks} follow rows of {session.blocks}")
            blocks = list({new for new, _ in pairs})
            session.blocks = list({max(pair, key=lambda block: block.number) for pair in pairs})
        else:
            session.blocks = blocks
        return self._check_labels(exchange, blocks)

    def _describe_difference(self, rows, expected_rows):
        actual = set(rows)
        block = min(expected_rows, key=lambda block: len(actual.symmetric_difference(expected_rows[block])))
        missing, unexpected = (
            sorted(set(expected_rows[block]) - actual),
            sorted(actual - set(expected_rows[block])),
        )
        is_mixed = unexpected and any(unexpected[0] in expected for expected in expected_rows.values())
        return BrokenPromiseError(
            Promise.ONE_BRANCH if is_mixed else Promise.COMPLETE,
            f"of {len(rows)} rows, against the closest chain {block}, "
            f"{len(missing)} are missing {missing[:2]}, "
            f"{len(unexpected)} are unexpected {unexpected[:2]}, {len(rows) - len(actual)} are repeated, "
            f"and the order is {'right' if rows == sorted(rows) else 'wrong'}",
        )

    def _check_labels(self, exchange, blocks):
        finalized_block = exchange.response.get("finalized_block", exchange.last_finalized_label)
        finalized_block = -1 if finalized_block is None else finalized_block
        last_label, first_label = exchange.last_finalized_label, exchange.first_unfinalized_label
        require(
            last_label is None or last_label <= finalized_block, Promise.LABELED, f"{last_label} is labeled"
        )
        # The finalized block may advance during an export, which has no single `finalized_block`.
        if first_label is not None and "finalized_block" in exchange.response:
            require(first_label > finalized_block, Promise.LABELED, f"block {first_label} is not labeled")
        if finalized_block < 0:
            return blocks
        blocks = [
            block
            for block in blocks
            if self._provider.was_finalized(
                self._tree.get_ancestor(block, finalized_block), exchange.received
            )
        ]
        require(
            blocks, Promise.LABELED, f"the provider had not finalized block {finalized_block} of this branch"
        )
        return blocks

    def _check_freshness(self, exchange, blocks):
        staleness = min(self._get_staleness(exchange, block) for block in blocks)
        self._report.max_staleness = max(self._report.max_staleness, staleness)
        require(
            staleness <= STALENESS_LIMIT_SECONDS,
            Promise.FRESH,
            f"{blocks} had been abandoned for {staleness:.2f} s",
        )

    def _get_staleness(self, exchange, block):
        """Measured to the request, since a client can't tell when in its flight a response was made."""
        finalized_block = exchange.response.get("finalized_block", math.inf)
        is_labeled = exchange.first_unfinalized_label is None and block.number <= (finalized_block or 0)
        # Finalized ranges stay readable without a leader, so a reorg below finality has no time limit.
        if is_labeled and self._provider.was_finalized(block, exchange.received):
            return 0
        return exchange.sent - self._provider.get_last_canonical_time(block, exchange.received)


def check_history(directory):
    truth = msgspec.msgpack.decode((directory / TRUTH_FILE_NAME).read_bytes(), type=Truth)
    report = Report(reorg_count=len(truth.reorgs))
    samples, statuses, faults, clock_offsets, initial_config = [], [], [], [], None
    operations, log_faults, actions, required_assurance = [], [], [], "fetched"
    for entry in read_history(directory):
        if isinstance(entry, ProviderSample):
            samples.append(entry)
        elif isinstance(entry, Exchange) and entry.interface == "status" and entry.is_answered:
            statuses.append(entry)
        elif isinstance(entry, Fault):
            faults.append(entry)
        elif isinstance(entry, Operation):
            operations.append(entry)
            report.operation_counts[entry.kind] += 1
        elif isinstance(entry, LogFault):
            log_faults.append(AffectedRows(entry, truth))
        elif isinstance(entry, InitialConfig):
            initial_config = entry
        elif isinstance(entry, RequiredAssurance):
            required_assurance = entry.level
        elif isinstance(entry, Audit):
            report.audit_counts[entry.promise] += 1
            if entry.failure:
                report.violations.append(Violation(Promise[entry.promise], entry.time, entry.failure))
        elif isinstance(entry, ChainAction):
            actions.append(entry)
            report.action_counts[entry.kind] += 1
            if entry.simulator_time is not None:
                clock_offsets.append(entry.simulator_time - (entry.sent + entry.received) / 2)
    report.fault_counts = count_faults(faults, statuses, samples)
    report.recheck_fault_count = count_recheck_faults(faults, statuses)
    report.operation_fault_counts.update(
        operation.kind
        for operation, fault in itertools.product(operations, faults)
        if fault.kind in PROCESS_FAULT_KINDS and operation.start <= fault.start <= operation.end
    )
    tree = BlockTree(truth)
    provider = ProviderTimeline(truth, tree, samples, statistics.median(clock_offsets or [0]))
    damage_times = [fault.start for fault in faults if fault.kind.startswith(DISK_FAULT_KINDS)]
    damage_time = -math.inf if truth.provider_fault_count else min(damage_times, default=math.inf)
    configs = ConfigTimeline(initial_config, statuses)
    report.availability = Availability(faults, operations, actions, statuses)
    checker = Checker(
        tree,
        provider,
        configs,
        report,
        operations,
        log_faults,
        damage_time,
        required_assurance,
        ReportedWatermarks(statuses, faults),
    )
    for entry in read_history(directory):
        if isinstance(entry, Exchange):
            checker.check_exchange(entry)
            report.availability.add_exchange(entry)
        elif isinstance(entry, ConsumerCopy):
            checker.check_copy(entry)
        elif isinstance(entry, SinkSnapshot):
            checker.check_snapshot(entry)
    return report
