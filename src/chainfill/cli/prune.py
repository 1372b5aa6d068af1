"""`chainfill prune`."""

from collections.abc import Set
from functools import partial
from typing import TYPE_CHECKING, Annotated

import typer

from chainfill.cli.path_options import DEFAULT_DATA_DIRECTORY, DataDirectoryOption
from chainfill.cli.store_access import run_on_store, wait_for_state

if TYPE_CHECKING:
    from chainfill.metastore.chain_state import ChainState
    from chainfill.metastore.store import MetadataStore


def prune_events(
    data_directory: DataDirectoryOption = DEFAULT_DATA_DIRECTORY,
    is_confirmed: Annotated[
        bool, typer.Option("--yes", help="Delete them. Otherwise only list them.")
    ] = False,
    waits: Annotated[bool, typer.Option("--wait", help="Return when the disk space is free.")] = False,
    deletes_inherited: Annotated[
        bool,
        typer.Option("--inherited", help="After a restore: the original deployment is gone for good."),
    ] = False,
) -> None:
    """Delete the stored events that the config no longer matches."""
    run_on_store(
        data_directory,
        lambda store: _prune_events(store, is_confirmed, waits, deletes_inherited),
    )


async def _prune_events(
    store: "MetadataStore", is_confirmed: bool, waits: bool, deletes_inherited: bool
) -> None:
    import secrets

    from chainfill.metastore.commit_log import list_log_names
    from chainfill.metastore.connect import check_current_format
    from chainfill.metastore.prune_requests import (
        PruneRequest,
        are_inherited_owners_known,
        list_prune_requests,
        read_prune_failure,
        submit_prune_request,
    )
    from chainfill.metastore.replica import ChainReplica
    from chainfill.metastore.source_dependencies import (
        find_awaited_origins,
        find_stored_fingerprints,
        find_unused_fingerprints,
    )
    from chainfill.metastore.stored_config import read_definitions

    await check_current_format(store)
    names = {definition.key: name for name, definition in (await read_definitions(store)).items()}
    replicas = {key: ChainReplica(store, key) for key in await list_log_names(store)}
    requests = []
    for key, replica in replicas.items():
        await replica.synchronize()
        state = replica.state
        if key in names and state.pending_definition is not None:
            print(f"{names[key]}: the active config keeps its events until the applied one has caught up.")
        unused = (find_unused_fingerprints if key in names else find_stored_fingerprints)(state)
        if key in names and (origins := find_awaited_origins(state)):
            unused -= origins
            print(f"{names[key]}: the applied config has yet to copy earlier events. Prune again afterwards.")
        if unused:
            print(f"{names.get(key, f'{key} (removed chain)')}: {_describe_rows(state, unused)}")
            if not deletes_inherited and not all(map(state.objects.is_owned, state.objects.blobs)):
                print(
                    "Restored segments are kept for the original deployment. Add --inherited if it is gone."
                )
        derived_ranges = _report_derived_rows(state, names.get(key, key), is_removed=key not in names)
        if deletes_inherited and not are_inherited_owners_known(state):
            print(
                f"{names.get(key, key)}: --inherited deletes nothing. The chain was restored more than once, "
                "and has no record of which deployment owns each inherited segment."
            )
        if unused or derived_ranges or (deletes_inherited and state.objects.history.is_restored):
            requests.append(
                PruneRequest(
                    key,
                    secrets.token_hex(8),
                    frozenset(unused),
                    None,
                    deletes_inherited,
                    None,
                    derived_ranges,
                )
            )
    if not is_confirmed:
        print("Add --yes to delete them." if requests else "Nothing to prune.")
        return
    for request in requests:
        await submit_prune_request(store, request)
    if not (requests := await list_prune_requests(store)):
        print("Nothing to prune.")
        return
    print("The leader is deleting them.", flush=True)
    if waits:
        for request in requests:
            await wait_for_state(
                store,
                replicas[request.chain_key],
                lambda _: True,
                request.key,
                lambda _: None,
                read_failure=partial(read_prune_failure, store, request),
            )
        print("The space is free.")


def _report_derived_rows(
    state: "ChainState", chain_name: str, is_removed: bool
) -> dict[str, tuple[tuple[int, int], ...]]:
    """Print what happens to the timelines that no config uses. Return the blocks to delete, by key."""
    from chainfill.metastore.derived import find_unused_timelines
    from chainfill.metastore.derived_retention import find_needed_blocks, list_deletable_ranges

    deleted_count, kept_count, deletions = 0, 0, {}
    for key in state.derived if is_removed else find_unused_timelines(state.derived, state.query_definitions):
        needed = None if is_removed else find_needed_blocks(state, key)
        ranges = list_deletable_ranges(state, key) if needed else state.derived[key].ranges
        if ranges or not needed:
            deletions[key] = ranges
        for page in state.derived[key].pages:
            if needed and needed.overlaps(page.first_block, page.last_block):
                kept_count += page.row_count
            else:
                deleted_count += page.row_count
    if deletions:
        print(f"{chain_name}: {deleted_count:,} transactions and call results of an earlier config.")
    if kept_count:
        print(
            f"{chain_name}: up to {kept_count:,} transactions and call results are kept until the config has "
            "copied them. Prune again once transaction_frontier and call_frontier have caught up."
        )
    return deletions


def _describe_rows(state: "ChainState", fingerprints: Set[str]) -> str:
    """Describe the rows that only `fingerprints` match."""
    from chainfill.metastore.manifest import ObjectBlob, RecordKind

    event_count, size = 0, 0.0
    for record in state.records.values():
        if row_count := record.row_count - record.remove_sources(fingerprints).row_count:
            event_count += row_count if record.kind is RecordKind.EVENTS else 0
            object_size = sum(blob.size for blob in record.blobs if isinstance(blob, ObjectBlob))
            size += object_size * row_count / record.row_count
    definitions = [*state.previous_definitions.values(), *state.query_definitions]
    names = {
        part.name for item in definitions for part in item.parts.sources if part.fingerprint in fingerprints
    }
    origin = ", ".join(sorted(names)) or "sources"
    return f"{event_count:,} events, about {size / 1e6:,.1f} MB, stored for {origin} under an earlier config."
