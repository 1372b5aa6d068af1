"""Chooses the fetcher of a derived timeline."""

from chainfill.ingest.derived import RowFetcher
from chainfill.ingest.transactions.downloader import TransactionDownloader
from chainfill.ingest.transactions.fetcher import TransactionFetcher
from chainfill.metastore.derived import TimelineSpec
from chainfill.rpc.client import ChainClient
from chainfill.storage.derived_pages import DerivedReader


def create_fetcher(client: ChainClient, spec: TimelineSpec, reader: DerivedReader) -> RowFetcher:
    return TransactionFetcher(
        client, spec.identity, reader, TransactionDownloader(client).complete_transactions
    )
