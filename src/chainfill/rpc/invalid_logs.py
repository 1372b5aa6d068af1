"""Decides whether the logs that the parser could not read void their response."""

from collections.abc import Sequence

import msgspec

from chainfill.model.config.model import Source
from chainfill.rpc.calls import Call
from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.failures import Failure
from chainfill.rpc.parser.irregular import InvalidLog


def check_invalid_logs(logs: Sequence[InvalidLog], sources: Sequence[Source], call: Call) -> Failure | None:
    """Return a failure unless the readable values of each log show that `call` does not need it."""
    if not logs:
        return None
    query = msgspec.json.decode(msgspec.json.encode(call.params[0])) if call.method == "eth_getLogs" else {}
    addresses = {bytes.fromhex(address[2:]) for address in query.get("address", ())}
    for log in logs:
        if addresses and log.address and log.address not in addresses:
            continue
        if candidates := [source for source in sources if _may_match(log, source)]:
            block = "" if log.block_number is None else f" of block {log.block_number}"
            contract = "" if log.address is None else f" from 0x{log.address.hex()}"
            # The children are not known here. An address list leaves the log out unless it is a child's.
            is_avoidable = query and not addresses and all(_needs_child(log, source) for source in candidates)
            outcome = Outcome.ADDRESS_REQUIRED if is_avoidable else Outcome.UNAVAILABLE
            return Failure(outcome, f"a log{block}{contract} has no valid {log.key}")
    return None


def _may_match(log: InvalidLog, source: Source) -> bool:
    is_in_range = log.block_number is None or source.start_block <= log.block_number <= source.end_block
    has_event = any(event.anonymous or log.first_topic in (None, event.topic0) for event in source.events)
    return is_in_range and has_event and (bool(source.factories) or not _needs_child(log, source))


def _needs_child(log: InvalidLog, source: Source) -> bool:
    return not source.matches_any_address and log.address not in (None, *source.addresses)
