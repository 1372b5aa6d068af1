"""Chooses the fetcher of a derived timeline."""

from chainfill.coordinator.call_delegation import CallDelegator
from chainfill.ingest.calls.fetcher import CallFetcher
from chainfill.ingest.derived import RowFetcher
from chainfill.ingest.transactions.fetcher import TransactionFetcher
from chainfill.metastore.derived import TimelineSpec
from chainfill.rpc.client import ChainClient
from chainfill.storage.derived_pages import DerivedReader


def create_fetcher(
    client: ChainClient, delegator: CallDelegator, spec: TimelineSpec, reader: DerivedReader
) -> RowFetcher:
    if spec.call is not None:
        return CallFetcher(reader, delegator.execute_calls)
    return TransactionFetcher(client, spec.identity, reader, delegator.complete_transactions)
