"""`chainfill apply`."""

from functools import partial
from typing import TYPE_CHECKING, Annotated

import typer

from chainfill.cli.run import DEFAULT_DATA_DIRECTORY, ConfigArgument, DataDirectoryOption
from chainfill.cli.store_access import run_on_store, wait_for_state
from chainfill.runtime.errors import ChainfillError

if TYPE_CHECKING:
    from chainfill.metastore.chain_state import ChainState
    from chainfill.metastore.store import MetadataStore
    from chainfill.model.config.model import ChainDefinition


def apply_config_file(
    config_path: ConfigArgument,
    data_directory: DataDirectoryOption = DEFAULT_DATA_DIRECTORY,
    wait: Annotated[bool, typer.Option("--wait", help="Return only when the new config answers.")] = False,
) -> None:
    """Change the config of a running deployment. Only what is missing is fetched."""
    from chainfill.metastore.stored_config import apply_config
    from chainfill.model.config import load_config
    from chainfill.model.config.changes import describe_changes
    from chainfill.rpc.preflight import check_endpoints
    from chainfill.supervisor.data_directory import read_config_key

    config = load_config(config_path)
    config_key = read_config_key(data_directory)

    async def replace_config(store: "MetadataStore") -> None:
        await check_endpoints(config)
        previous_chains = await apply_config(store, config_key, config)
        for change in describe_changes(previous_chains, config.chains):
            print(f"{change}.", flush=True)
        for chain in config.chains.values():
            await _report_outcome(store, chain.definition, wait)

    run_on_store(data_directory, replace_config)


async def _report_outcome(
    store: "MetadataStore", definition: "ChainDefinition", waits_for_switch: bool
) -> None:
    from chainfill.metastore.replica import ChainReplica

    replica = ChainReplica(store, definition.key)
    subject = f"{definition.name}: config version {definition.version}"
    is_newest = partial(_is_newest, definition)
    await wait_for_state(store, replica, is_newest)
    if replica.state.pending_definition is not None:
        print(f"{subject} is backfilling, and becomes active when it has caught up.", flush=True)
        if not waits_for_switch:
            return
        await wait_for_state(
            store, replica, lambda state: state.pending_definition is None or not is_newest(state)
        )
        if not is_newest(replica.state):
            raise ChainfillError(f"{subject} was replaced by a later config.")
    print(f"{subject} is active.")


def _is_newest(definition: "ChainDefinition", state: "ChainState") -> bool:
    return any(newest.version == definition.version for newest in state.query_definitions[-1:])
