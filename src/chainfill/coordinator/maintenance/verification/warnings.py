"""Says what verification cannot do, and what an operator can do about it. No I/O and no clock."""

from collections.abc import Sequence

from chainfill.coordinator.maintenance.verification.levels import list_waivers
from chainfill.coordinator.maintenance.verification.passes import Pass
from chainfill.coordinator.maintenance.verification.planner import VerificationPlanner
from chainfill.metastore.assurance import LEVEL_MARKS, PROVEN_MARK, RECHECKED_MARK, UNDECIDED_MARK
from chainfill.metastore.chain_state import ChainState
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.config.model import ChainDefinition, Endpoint
from chainfill.protocol import VerificationMethod
from chainfill.storage.errors import is_storage_error

STORAGE_REMEDY = (
    "Its segment cannot be read: restore the access to the storage, or `chainfill drain` a lost node"
)


def explain_stall(
    state: ChainState, planner: VerificationPlanner, endpoints: Sequence[Endpoint]
) -> str | None:
    """Return why the watermark does not pass a wrong block, or one that lacks the required level."""
    if reason := planner.wrong_blocks.get_stall_reason():
        return reason
    if list_waivers(state, planner.get_oldest_block()):
        return None  # The next promotions commit them.
    for definition in state.definitions:
        if (level := definition.required_level) and (
            cause := _explain_missing_level(state, planner, endpoints, definition, level)
        ):
            if cause.endswith(STORAGE_REMEDY):
                return cause
            return (
                f'{cause}. Add an endpoint that can verify it to rpc_urls, or lower required_assurance from "'
                f'{level.name.lower()}"'
            )
    return None


def build_warning(
    state: ChainState, planner: VerificationPlanner, endpoints: Sequence[Endpoint]
) -> str | None:
    """Return the first block that is undecided, or else why the recheck does not advance on each endpoint."""
    if (definition := state.definition) is None:
        return None
    proven = state.assurance.collect_blocks(PROVEN_MARK, definition.sources)
    for item in planner.passes:
        if gaps := [gap for blocks in item.undecided for gap in proven.list_gaps(*blocks)]:
            return (
                f"block {gaps[0][0]} may be wrong: {item.undecided_reason}. "
                "Add an endpoint with its receipts to rpc_urls, or remove the faulty one"
            )
    level = AssuranceLevel.RECHECKED
    return (
        _explain_missing_level(state, planner, endpoints, definition, level)
        or _explain_waived_blocks(state, definition)
        or _explain_unread_blocks(state, planner, endpoints, definition)
    )


def _explain_waived_blocks(state: ChainState, definition: ChainDefinition) -> str | None:
    rechecked_block = state.assurance.get_prefix_end(RECHECKED_MARK, definition.sources)
    if rechecked_block == state.assurance.get_servable_end(RECHECKED_MARK, definition.sources):
        return None
    return (
        f"block {rechecked_block + 1} cannot be rechecked, since no endpoint has it any more. It is served "
        "after one read, as under the previous config. Add an archive endpoint to rpc_urls"
    )


def _explain_unread_blocks(
    state: ChainState,
    planner: VerificationPlanner,
    endpoints: Sequence[Endpoint],
    definition: ChainDefinition,
) -> str | None:
    """Nothing tells whether the endpoint that the level has not awaited is the honest one."""
    rechecked_block = state.assurance.get_prefix_end(RECHECKED_MARK, definition.sources)
    last_block = planner.get_last_block(definition)
    names = [name for name in state.assurance.list_passes() if name.startswith(VerificationMethod.RECHECK)]
    for item, late in zip(planner.rechecks, planner.late_rechecks, strict=True):
        if (number := planner.find_uncompared_block(item, definition)) > min(rechecked_block, last_block):
            continue
        # The endpoint that has read the block may have been removed.
        marks = (
            state.assurance.collect_blocks(name, definition.sources) for name in names if name != item.name
        )
        has_other_read = any(blocks.overlaps(number, number) for blocks in marks)
        if len(endpoints) == 1 and not (
            has_other_read and definition.required_level is AssuranceLevel.RECHECKED
        ):
            continue
        label = endpoints[item.endpoint_index].label
        warning = f"rechecked_block rests on the other endpoints from block {number} on, since {label}"
        if item.is_silent or item.lacked_blocks or late.deferred:
            return f"{warning} is unavailable or lacks it, and has not read it yet"
        if has_other_read and number <= late.history_end:
            return f"{warning} has not read it yet"
    for item in planner.list_slow_rechecks() if rechecked_block < last_block else ():
        return (
            f"rechecked_block waits for {endpoints[item.endpoint_index].label}, which reads "
            f"{item.blocks_per_second:.0f} blocks a second. Remove it from rpc_urls if that is too slow"
        )
    return None


def _explain_missing_level(
    state: ChainState,
    planner: VerificationPlanner,
    endpoints: Sequence[Endpoint],
    definition: ChainDefinition,
    level: AssuranceLevel,
) -> str | None:
    number = state.assurance.get_servable_end(LEVEL_MARKS[level], definition.sources) + 1
    if number > planner.get_last_block(definition):
        return None
    if state.assurance.collect_blocks(UNDECIDED_MARK, definition.sources).overlaps(number, number):
        return f"block {number} cannot be {level.name.lower()} (its receipts contradict its receiptsRoot)"
    passes = planner.block_checks if level is AssuranceLevel.PROVEN else planner.rechecks
    causes = {endpoints[item.endpoint_index].label: _explain_pass(planner, item, number) for item in passes}
    if error := next(filter(is_storage_error, filter(None, causes.values())), None):
        return f"block {number} cannot be {level.name.lower()} ({error}). {STORAGE_REMEDY}"
    if not (all(causes.values()) or any(item.undecided.overlaps(number, number) for item in passes)):
        return None
    details = "; ".join(f"{label}: {cause}" for label, cause in causes.items() if cause)
    return f"block {number} cannot be {level.name.lower()} ({details})"


def _explain_pass(planner: VerificationPlanner, own_pass: Pass, number: int) -> str | None:
    if own_pass.undecided.overlaps(number, number):
        return own_pass.undecided_reason
    if own_pass.is_unavailable or planner.get_history_start(own_pass) > number:
        return "it is unavailable or lacks the block"
    return own_pass.find_failure(number)
