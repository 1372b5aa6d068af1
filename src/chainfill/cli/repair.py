"""`chainfill repair`."""

from typing import TYPE_CHECKING, Annotated

import typer

from chainfill.cli.path_options import DEFAULT_DATA_DIRECTORY, DataDirectoryOption
from chainfill.cli.store_access import open_replica, run_on_store, wait_for_state
from chainfill.runtime.errors import ChainfillError

if TYPE_CHECKING:
    from chainfill.metastore.chain_state import ChainState
    from chainfill.metastore.store import MetadataStore


def repair_range(
    chain: Annotated[str, typer.Argument(help="Name of the chain.")],
    from_block: Annotated[int, typer.Option(min=0, max=2**62, help="First block.")],
    to_block: Annotated[int, typer.Option(min=0, max=2**62, help="Last block.")],
    data_directory: DataDirectoryOption = DEFAULT_DATA_DIRECTORY,
) -> None:
    """Fetch a block range again and replace it, with all that depends on children found in it."""
    if from_block > to_block:
        raise ChainfillError(f"--from-block {from_block} is above --to-block {to_block}")
    run_on_store(data_directory, lambda store: _repair_range(store, chain, from_block, to_block))
    print(f"{chain}: blocks {from_block:,} to {to_block:,} were fetched again.")


async def _repair_range(store: "MetadataStore", chain_name: str, first_block: int, last_block: int) -> None:
    import secrets

    from chainfill.metastore.connect import check_current_format
    from chainfill.metastore.repair_requests import RepairRequest, submit_repair_request, take_repair_failures

    await check_current_format(store)
    replica = await open_replica(store, chain_name)
    definition = replica.state.definition
    watermark = None if definition is None else replica.state.get_watermark(definition)
    # A finding may have lowered the watermark below saved blocks, and a stall reason names whole records.
    end_block = last_block if definition is None or definition.end_block is None else definition.end_block
    is_saved = any(
        record.first_block <= last_block <= record.last_block
        and (last_block <= end_block or last_block == record.last_block)
        and max(record.first_block, first_block) <= end_block
        for record in replica.state.records.values()
    )
    # A finding about a false log may keep its block from being saved, until a repair overrules it.
    report = replica.state.head_report if replica.state.stall_reason and replica.state.tip else None
    is_stalled = report is not None and last_block <= min(report.head_block, end_block)
    is_served = watermark is not None and last_block <= watermark
    if definition is None or not (is_saved or is_stalled or is_served):
        raise ChainfillError(f"--to-block {last_block} is above the watermark {watermark} of {chain_name}")
    required_block = watermark or 0
    request = RepairRequest(definition.key, None, first_block, last_block, command_id=secrets.token_hex(8))
    await submit_repair_request(store, request)

    def is_complete(state: "ChainState") -> bool:
        """A changed child set lowers the watermark until its dependent sources are fetched again."""
        if (active := state.definition) is None or state.tip is None:
            return False
        return (state.get_watermark(active) or 0) >= min(
            required_block, state.tip.number, active.end_block or required_block
        )

    def list_record_ids(state: "ChainState") -> set[str]:
        return {
            record.id
            for record in state.records.values()
            if record.first_block <= max(required_block, last_block)
        }

    try:
        await wait_for_state(store, replica, is_complete, request.key, list_record_ids, requires_config=True)
    except ChainfillError as error:
        raise ChainfillError(
            f"{error} The leader gives up on pruned blocks and refused removals after a minute, "
            "so repeat the command in those cases."
        ) from error
    if failures := await take_repair_failures(store, request):
        raise ChainfillError(
            "The repair is incomplete. These keep their stored values:\n"
            + "".join(f"  {failure}\n" for failure in failures)
            + "Repeat the command with an endpoint that serves those blocks."
        )
    _check_end_block(replica.state, first_block, last_block)


def _check_end_block(state: "ChainState", first_block: int, last_block: int) -> None:
    """Raise if the range has a record in use that the leader skips: it repairs only through `end_block`."""
    from chainfill.metastore.source_dependencies import find_used_fingerprints

    if state.definition is None or (end_block := state.definition.end_block) is None:
        return
    used = find_used_fingerprints(state)
    if any(
        end_block < max(record.first_block, first_block) <= min(record.last_block, last_block)
        for record in state.records.values()
        if not used.isdisjoint(record.sources)
    ):
        raise ChainfillError(
            f"Only the blocks through end_block {end_block} were fetched again. "
            "To repair the saved blocks above it, raise end_block and repeat the command."
        )
