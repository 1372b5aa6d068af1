"""`chainfill apply` and `chainfill repair`, which instruct a running deployment through its store."""

from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from chainfill.cli.run import DEFAULT_DATA_DIRECTORY, ConfigArgument, DataDirectoryOption
from chainfill.errors import ChainfillError

if TYPE_CHECKING:
    from collections.abc import Callable

    from chainfill.config.model import ChainDefinition
    from chainfill.metadata.chain_state import ChainState
    from chainfill.metadata.replica import ChainReplica

LEADER_TIMEOUT_SECONDS = 30.0


def apply_config_file(
    config_path: ConfigArgument,
    data_directory: DataDirectoryOption = DEFAULT_DATA_DIRECTORY,
    wait: Annotated[bool, typer.Option(help="Return only when the new config answers queries.")] = False,
) -> None:
    """Change the config of a running deployment. Only what is missing is fetched."""
    import asyncio

    asyncio.run(_apply_config_file(config_path, data_directory, wait))


def repair_range(
    chain: Annotated[str, typer.Argument(help="Name of the chain.")],
    from_block: Annotated[int, typer.Option(min=0, max=2**62, help="First block.")],
    to_block: Annotated[int, typer.Option(min=0, max=2**62, help="Last block.")],
    data_directory: DataDirectoryOption = DEFAULT_DATA_DIRECTORY,
) -> None:
    """Fetch a block range again and replace it, with all that depends on children found in it."""
    import asyncio

    if from_block > to_block:
        raise ChainfillError(f"--from-block {from_block} is above --to-block {to_block}")
    asyncio.run(_repair_range(chain, from_block, to_block, data_directory))


async def _apply_config_file(config_path: Path, data_directory: Path, waits_for_switch: bool) -> None:
    from chainfill.cluster.data_directory import read_process_token, read_store_locations
    from chainfill.config import load_config
    from chainfill.metadata.active_config import apply_config
    from chainfill.metadata.connect import open_metadata_store
    from chainfill.metadata.replica import ChainReplica
    from chainfill.rpc.preflight import check_endpoints

    config = load_config(config_path)
    location = read_store_locations(data_directory).metadata
    await check_endpoints(config)
    async with await open_metadata_store(location) as store:
        await apply_config(store, read_process_token(data_directory), config)
        for name, chain in config.chains.items():
            definition, replica = chain.definition, ChainReplica(store, chain.definition.key)
            await _wait_for_state(replica, partial(_is_newest, definition))
            if waits_for_switch:
                await _wait_for_state(replica, lambda state: state.pending_definition is None)
            is_active = replica.state.pending_definition is None
            outcome = "is active" if is_active else "is backfilling, and becomes active when it has caught up"
            print(f"{name}: config version {definition.version} {outcome}.")


async def _repair_range(chain_name: str, first_block: int, last_block: int, data_directory: Path) -> None:
    import asyncio

    from chainfill.cluster.data_directory import read_process_token, read_store_locations
    from chainfill.metadata.active_config import read_chains
    from chainfill.metadata.connect import open_metadata_store
    from chainfill.metadata.repair_requests import RepairRequest, submit_repair_request
    from chainfill.metadata.replica import ChainReplica

    async with await open_metadata_store(read_store_locations(data_directory).metadata) as store:
        chains = await read_chains(store, read_process_token(data_directory))
        if chain_name not in chains:
            raise ChainfillError(f"Unknown chain {chain_name!r}. The chains are: {', '.join(chains)}")
        replica = ChainReplica(store, chains[chain_name].definition.key)
        await replica.synchronize()
        definition = replica.state.definition
        watermark = None if definition is None else replica.state.get_watermark(definition)
        if definition is None or watermark is None or last_block > watermark:
            raise ChainfillError(
                f"--to-block {last_block} is above the watermark {watermark} of {chain_name}"
            )
        request = RepairRequest(definition.key, first_block=first_block, last_block=last_block)
        await submit_repair_request(store, request)
        while await store.get(request.key) is not None:
            await _wait_for_state(replica, partial(_is_after, replica.state.sequence))
            await asyncio.sleep(0.2)
        # A child found in the range takes the watermark back until its events are fetched.
        await _wait_for_state(replica, lambda state: (state.get_watermark(definition) or 0) >= watermark)
    print(f"{chain_name}: blocks {first_block:,} to {last_block:,} were fetched again.")


def _is_newest(definition: "ChainDefinition", state: "ChainState") -> bool:
    return any(newest.version == definition.version for newest in state.query_definitions[-1:])


def _is_after(sequence: int, state: "ChainState") -> bool:
    return state.sequence > sequence


async def _wait_for_state(replica: "ChainReplica", predicate: "Callable[[ChainState], bool]") -> None:
    """Wait for as long as the leader commits anything."""
    import time

    sequence, commit_time = -1, 0.0
    while True:
        await replica.synchronize()
        state = replica.state
        if predicate(state):
            return
        if state.sequence != sequence:
            sequence, commit_time = state.sequence, time.monotonic()
        elif time.monotonic() - commit_time > LEADER_TIMEOUT_SECONDS:
            cause = state.stall_reason or "no leader is running"
            raise ChainfillError(
                f"No progress for {LEADER_TIMEOUT_SECONDS:g} seconds: {cause}. "
                "The request is saved, and is carried out when the deployment can go on."
            )
        await replica.log.wait_for_entries(state.sequence, 0.5)
