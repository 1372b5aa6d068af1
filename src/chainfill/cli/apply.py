"""`chainfill apply`."""

from functools import partial
from typing import TYPE_CHECKING, Annotated

import typer

from chainfill.cli.path_options import DEFAULT_DATA_DIRECTORY, ConfigArgument, DataDirectoryOption
from chainfill.cli.store_access import run_on_store, wait_for_state
from chainfill.runtime.errors import ChainfillError

if TYPE_CHECKING:
    from chainfill.metastore.chain_state import ChainState
    from chainfill.metastore.replica import ChainReplica
    from chainfill.metastore.store import MetadataStore
    from chainfill.model.config.model import ChainDefinition

BACKFILL_STALL_TIMEOUT_SECONDS = 120.0
"""It exceeds the 90 s for which a repair waits before a missing object counts as lost."""


def apply_config_file(
    config_path: ConfigArgument,
    data_directory: DataDirectoryOption = DEFAULT_DATA_DIRECTORY,
    wait: Annotated[bool, typer.Option("--wait", help="Return when the new config has caught up.")] = False,
) -> None:
    """Change the config of a running deployment. Only what is missing is fetched."""
    from chainfill.metastore.connect import check_current_format
    from chainfill.metastore.replica import ChainReplica
    from chainfill.metastore.stored_config import apply_config
    from chainfill.model.config.changes import describe_changes
    from chainfill.query.views.config import load_config
    from chainfill.rpc.preflight import check_endpoints
    from chainfill.supervisor.data_directory import read_config_key

    config = load_config(config_path)
    config_key = read_config_key(data_directory)

    async def replace_config(store: "MetadataStore") -> None:
        await check_current_format(store)
        await check_endpoints(config)
        replicas = {name: ChainReplica(store, chain.definition.key) for name, chain in config.chains.items()}
        for replica in replicas.values():
            await replica.synchronize()
        previous_chains = await apply_config(store, config_key, config)
        changes = list(describe_changes(previous_chains, config.chains))
        for change in changes:
            print(f"{change}.", flush=True)
        # A repeated command can't tell which chains the first one added, so it waits for all.
        previous_keys = {chain.definition.key for chain in previous_chains.values() if changes}
        for name, chain in config.chains.items():
            await _report_outcome(
                store, replicas[name], chain.definition, wait, chain.definition.key not in previous_keys
            )

    run_on_store(data_directory, replace_config)


async def _report_outcome(
    store: "MetadataStore",
    replica: "ChainReplica",
    definition: "ChainDefinition",
    waits_for_switch: bool,
    is_new_chain: bool,
) -> None:
    """`replica` has the state from before the command."""
    first_sequence = replica.state.sequence
    subject = f"{definition.name}: config version {definition.version}"
    is_newest = partial(_is_newest, definition)
    await wait_for_state(store, replica, is_newest, requires_config=True, config_version=definition.version)
    if replica.state.pending_definition is not None:
        print(f"{subject} is backfilling, and becomes active when it has caught up.", flush=True)
        if not waits_for_switch:
            return
        await wait_for_state(
            store,
            replica,
            lambda state: state.pending_definition is None or not is_newest(state),
            get_activity=partial(_get_backfill_progress, tip.number if (tip := replica.state.tip) else None),
            stall_timeout=BACKFILL_STALL_TIMEOUT_SECONDS,
            requires_config=True,
        )
        if not is_newest(replica.state):
            raise ChainfillError(f"{subject} was replaced by a later config.")
    if waits_for_switch and is_new_chain:
        await _wait_for_head(store, replica, subject, first_sequence)
    print(f"{subject} is active.")


async def _wait_for_head(
    store: "MetadataStore", replica: "ChainReplica", subject: str, first_sequence: int
) -> None:
    """A new chain's config is active from the start, with nothing indexed. The head moves meanwhile."""
    from chainfill.query.snapshots import MAX_LIVE_LAG_BLOCKS

    def get_head_block(state: "ChainState") -> int:
        assert state.head_report is not None
        end_block, head_block = state.definitions[0].end_block, state.head_report.head_block
        return head_block if end_block is None else min(end_block, head_block)

    def has_new_report(state: "ChainState") -> bool:
        """A chain that is added again still has the last report from before its removal."""
        return state.head_report is not None and state.head_report.after_sequence >= first_sequence

    await wait_for_state(store, replica, has_new_report, requires_config=True)
    first_head_block = get_head_block(replica.state)

    def has_caught_up(state: "ChainState") -> bool:
        watermark, head_block = state.get_watermark(state.definitions[0]), get_head_block(state)
        required_block = max(min(first_head_block, head_block), head_block - MAX_LIVE_LAG_BLOCKS)
        return watermark is not None and watermark >= required_block

    if not has_caught_up(replica.state):
        print(f"{subject} is catching up with block {first_head_block:,}.", flush=True)
        await wait_for_state(
            store,
            replica,
            has_caught_up,
            get_activity=partial(_get_backfill_progress, first_head_block),
            stall_timeout=BACKFILL_STALL_TIMEOUT_SECONDS,
            requires_config=True,
        )


def _get_backfill_progress(first_tip_block: int | None, state: "ChainState") -> object:
    """Blocks above `first_tip_block` are saved beside a stalled recheck too, and are no progress of it."""
    if not state.definitions:
        return None
    saved_block = state.get_saved_block(definition := state.definitions[-1])
    if saved_block is not None and first_tip_block is not None:
        saved_block = min(saved_block, first_tip_block)
    return saved_block, state.get_watermark(definition)


def _is_newest(definition: "ChainDefinition", state: "ChainState") -> bool:
    from chainfill.metastore.truncated_definitions import is_truncated

    newest = state.query_definitions[-1:]
    return any(item.version == definition.version and not is_truncated(item, definition) for item in newest)
