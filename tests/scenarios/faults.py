"""The faults of a provider. Each is a value, and an endpoint has any number of them."""

import enum
import itertools
import math
import random
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from tests.scenarios.chain import Log
from tests.scenarios.commitments import format_bloom


class Route(enum.Flag):
    RANGE = enum.auto()
    HASH = enum.auto()
    BLOCK_RECEIPTS = enum.auto()
    TRANSACTION_RECEIPT = enum.auto()
    HEADER = enum.auto()
    OTHER = enum.auto()
    LOGS = RANGE | HASH
    RECEIPTS = BLOCK_RECEIPTS | TRANSACTION_RECEIPT
    DATA = LOGS | RECEIPTS
    BLOCKS = DATA | HEADER


class Stage(enum.IntEnum):
    BACKFILL = 0
    RESTART = 1
    HEAD = 2


@dataclass
class Call:
    route: Route
    blocks: range
    stage: Stage
    seconds: float
    """Since the start of `stage`."""
    head_block: int
    random: random.Random
    addresses: tuple[str, ...] = ()
    topics: tuple[str, ...] = ()
    is_by_hash: bool = False
    arguments: tuple[str, ...] = ()
    """The values of the second topic."""

    @property
    def block(self):
        return self.blocks.start


@dataclass(frozen=True)
class Error:
    message: str
    code: int = -32_000


@dataclass(frozen=True)
class HttpStatus:
    status: int


class ReplyError(Exception):
    """Ends a call with its argument: a result, an `Error` or an `HttpStatus`."""


def match_all(*_):
    return True


class Fault:
    def select_faults(self, call):
        return [self]

    def edit_call(self, call):
        """May raise `ReplyError`."""

    def get_delay(self, call):
        return 0.0

    def edit_logs(self, logs, call):
        return logs

    def keeps_receipt(self, logs, call):
        """`logs` are the true logs of the receipt's transaction."""
        return True

    def edit_receipt(self, receipt, call):
        return receipt

    def edit_header(self, header, call):
        return header


class When(Fault):
    """The calls that satisfy `predicate` have `faults`."""

    def __init__(self, predicate, *faults):
        self._predicate, self._faults = predicate, faults

    def select_faults(self, call):
        if not self._predicate(call):
            return []
        return [selected for fault in self._faults for selected in fault.select_faults(call)]


class All(When):
    def __init__(self, *faults):
        super().__init__(match_all, *faults)


class Backend(When):
    """A backend with `faults` gets a random `share` of the calls."""

    def __init__(self, share, *faults):
        super().__init__(lambda call: call.random.random() < share, *faults)


class Cycle(When):
    """The calls of `route` take turns at `flags`, and those with a true flag have `faults`."""

    def __init__(self, flags, *faults, route=Route.RANGE):
        flags = itertools.cycle(flags)
        super().__init__(lambda call: call.route in route and next(flags), *faults)


class Times(When):
    """The first `count` calls that satisfy `predicate` have `faults`."""

    def __init__(self, count, predicate, *faults):
        counter = itertools.count()
        super().__init__(lambda call: predicate(call) and next(counter) < count, *faults)


class After(When):
    """The calls from the first that satisfies `predicate` on have `faults`."""

    def __init__(self, predicate, *faults):
        self._has_begun = False
        super().__init__(partial(self._update, predicate), *faults)

    def _update(self, predicate, call):
        self._has_begun = self._has_begun or bool(predicate(call))
        return self._has_begun


class Since(When):
    def __init__(self, stage, *faults):
        super().__init__(lambda call: call.stage >= stage, *faults)


class During(When):
    """`faults` last for the first `seconds` of `stage`."""

    def __init__(self, stage, *faults, seconds=math.inf):
        super().__init__(lambda call: call.stage == stage and call.seconds < seconds, *faults)


@dataclass
class Reply(Fault):
    """The reply is `value`: a result such as None or [], an `Error` or an `HttpStatus`."""

    value: object
    route: Route
    predicate: Callable[[Call], object] = match_all

    def edit_call(self, call):
        if call.route in self.route and self.predicate(call):
            raise ReplyError(self.value)


@dataclass
class Delay(Fault):
    seconds: float
    route: Route
    predicate: Callable[[Call], object] = match_all

    def get_delay(self, call):
        return self.seconds if call.route in self.route and self.predicate(call) else 0.0


@dataclass
class Lag(Fault):
    """It has no block above `head_block`, and cuts ranges there without an error."""

    head_block: int

    def edit_call(self, call):
        call.head_block = min(call.head_block, self.head_block)


@dataclass
class Trail(Fault):
    """Its head is `block_count` blocks below that of the chain, until that has reached `end_block`."""

    block_count: int
    end_block: int

    def edit_call(self, call):
        call.head_block -= self.block_count * (call.head_block < self.end_block)


@dataclass
class Redirect(Fault):
    """A request for the header of a number gets that of `get_number(number)`."""

    get_number: Callable[[int], int]

    def edit_call(self, call):
        if call.route == Route.HEADER:
            number = self.get_number(call.block)
            call.blocks = range(number, number + 1)


class IgnoreTopics(Fault):
    def edit_call(self, call):
        call.topics = call.arguments = ()


@dataclass
class Omit(Fault):
    """A receipt stays without the omitted logs, and with the bloom of the remaining ones."""

    predicate: Callable[[Log, Call], object]
    route: Route = Route.LOGS

    def edit_logs(self, logs, call):
        return [log for log in logs if not self.predicate(log, call)] if call.route in self.route else logs


@dataclass
class OmitReceipts(Fault):
    """The transactions with a log that satisfies `predicate` have no receipt."""

    predicate: Callable[[Log, Call], object]

    def keeps_receipt(self, logs, call):
        return not any(self.predicate(log, call) for log in logs)


@dataclass
class Alter(Fault):
    predicate: Callable[[Log, Call], object]
    fields: dict | Callable[[Log], dict]
    route: Route = Route.LOGS

    def edit_logs(self, logs, call):
        if call.route not in self.route:
            return logs
        get_fields = self.fields if callable(self.fields) else lambda _: self.fields
        return [log.change(**get_fields(log)) if self.predicate(log, call) else log for log in logs]


@dataclass
class EditLogs(Fault):
    """`edit(logs, call)` may raise `ReplyError`."""

    edit: Callable[[list[Log], Call], list[Log]]
    route: Route = Route.LOGS

    def edit_logs(self, logs, call):
        return self.edit(logs, call) if call.route in self.route else logs


@dataclass
class EditReceipts(Fault):
    fields: dict
    predicate: Callable[[Call], object] = match_all

    def edit_receipt(self, receipt, call):
        return receipt | self.fields if self.predicate(call) else receipt


@dataclass
class EditHeaders(Fault):
    fields: dict | Callable[[dict], dict]
    predicate: Callable[[Call], object] = match_all

    def edit_header(self, header, call):
        if not self.predicate(call):
            return header
        return header | (self.fields(header) if callable(self.fields) else self.fields)


CAP_ORDERS = {
    "prefix": lambda logs, count: logs[:count],
    "suffix": lambda logs, count: logs[-count:],
    "inner": lambda logs, count: logs[: count - 30] + logs[-30:],
    "partition": lambda logs, count: sorted(
        sorted(logs, key=lambda log: log.row % 7)[:count], key=lambda log: log.row
    ),
}


def cap_silently(count, order="prefix", route=Route.LOGS):
    return EditLogs(lambda logs, _: CAP_ORDERS[order](logs, count) if len(logs) > count else logs, route)


def cap_results(count):
    def check_count(logs, _):
        if len(logs) > count:
            raise ReplyError(Error(f"query returned more than {count} results", -32_005))
        return logs

    return EditLogs(check_count)


def cap_range(block_count):
    error = Error(f"block range exceeds limit of {block_count}", -32_602)
    return Reply(error, Route.RANGE, lambda call: len(call.blocks) > block_count)


def lose_logs(predicate):
    """No route has these logs, and their transactions have no receipts."""
    return All(Omit(predicate), OmitReceipts(predicate))


def prune_silently(first_block, address=None):
    return lose_logs(lambda log, _: log.block < first_block and address in (None, log.address))


def refuse_below(first_block, reply, route=Route.BLOCKS):
    return Reply(reply, route, lambda call: call.block < first_block)


def replace_blooms(bloom, predicate=match_all):
    return EditHeaders({"logsBloom": format_bloom(bloom)}, predicate)


UNSUPPORTED = Error("the method does not exist/is not available", -32_601)
GETH_PRUNED = Error("pruned history unavailable", 4_444)
ERIGON_PRUNED = Error("old data not available due to pruning")
COSMOS_PRUNED = Error("height 1 is not available, lowest height is 2400")
INTERNAL_ERROR = Error("internal error", -32_603)
UNKNOWN_BLOCK = Error("unknown block")
FULL_BLOOM = 2**2_048 - 1

NO_RECEIPTS = Reply(UNSUPPORTED, Route.RECEIPTS)
NO_BLOCK_RECEIPTS = Reply(UNSUPPORTED, Route.BLOCK_RECEIPTS)
ADDRESS_REQUIRED = Reply(
    Error("Please specify an address in your request", -32_701), Route.LOGS, lambda call: not call.addresses
)
ZERO_BLOOMS = replace_blooms(0)
FULL_BLOOMS = replace_blooms(FULL_BLOOM)
