"""Chooses the fetcher of a derived timeline."""

from chainfill.ingest.calls.fetcher import CallFetcher, CallFunction
from chainfill.ingest.derived import RowFetcher
from chainfill.ingest.transactions.downloader import TransactionDownloader
from chainfill.ingest.transactions.fetcher import TransactionFetcher
from chainfill.metastore.derived import TimelineSpec
from chainfill.rpc.client import ChainClient
from chainfill.storage.derived_pages import DerivedReader


def create_fetcher(
    client: ChainClient, execute_calls: CallFunction, spec: TimelineSpec, reader: DerivedReader
) -> RowFetcher:
    if spec.call is not None:
        return CallFetcher(reader, execute_calls)
    return TransactionFetcher(
        client, spec.identity, reader, TransactionDownloader(client).complete_transactions
    )
