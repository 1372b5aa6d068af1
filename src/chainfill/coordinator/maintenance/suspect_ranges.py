"""Requests the repair of an endpoint's unconfirmed ranges once it has omitted a log."""

from collections.abc import Sequence

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.repair_requests import RepairRequest, submit_repair_request
from chainfill.metastore.store import MetadataStore
from chainfill.rpc.endpoints.omission_stats import EndpointOmissionStats


async def repair_suspect_ranges(
    store: MetadataStore, state: ChainState, trust_states: Sequence[EndpointOmissionStats]
) -> None:
    """Raises `MetadataUnavailableError`."""
    for trust in trust_states:
        for blocks in trust.list_suspect_ranges():
            if state.definitions:
                await submit_repair_request(store, RepairRequest(state.definitions[0].key, None, *blocks))
                trust.discard_suspect_range(blocks)
