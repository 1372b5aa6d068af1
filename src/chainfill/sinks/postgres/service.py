"""Runs one follower for each chain."""

import contextlib
import queue
import threading
from collections.abc import Sequence
from typing import NoReturn

import psycopg

from chainfill.api_requests import ApiRequestError, request_json
from chainfill.runtime.errors import ChainfillError
from chainfill.sinks.feed_client import SILENCE_TIMEOUT_SECONDS, AccessResolver, FeedClient
from chainfill.sinks.postgres.connection import open_connection
from chainfill.sinks.postgres.follower import ChainFollower

CHAIN_POLL_SECONDS = 3.0


def run_sink(
    dsn: str,
    resolve_access: AccessResolver,
    chains: Sequence[str],
    is_finalized_only: bool,
    connection_count: int,
) -> NoReturn:
    """Follow `chains`, or without any all chains, those that are added later too.

    Both servers must be reachable at the start, so that a wrong address is reported and not retried.
    """
    failures: queue.Queue[Exception] = queue.Queue()

    def list_chains() -> list[str]:
        body = request_json(*resolve_access(), "/v1/chains", timeout=SILENCE_TIMEOUT_SECONDS)
        return [status["chain"] for status in body["chains"]]

    def follow_chain(chain: str) -> None:
        try:
            client = FeedClient(*resolve_access(), chain, is_finalized_only, resolve_access)
            ChainFollower(dsn, client, connection_count).run()
        except psycopg.Error as error:
            failures.put(ChainfillError(f"Cannot write chain {chain} to PostgreSQL: {error}"))
        except Exception as error:
            failures.put(error)

    _check_database(dsn)
    served_chains = list_chains()
    for chain in set(chains) - set(served_chains):
        raise ChainfillError(f"Unknown chain {chain!r}. The chains are: {', '.join(served_chains)}")
    followed_chains: set[str] = set()
    while True:
        for chain in set(chains or served_chains) - followed_chains:
            followed_chains.add(chain)
            threading.Thread(target=follow_chain, args=(chain,), daemon=True).start()
        with contextlib.suppress(queue.Empty):
            raise failures.get(timeout=CHAIN_POLL_SECONDS)
        with contextlib.suppress(ApiRequestError, OSError):
            served_chains = list_chains()


def _check_database(dsn: str) -> None:
    try:
        with open_connection(dsn) as connection:
            encoding = connection.info.parameter_status("server_encoding")
    except psycopg.OperationalError as error:
        raise ChainfillError(f"Cannot connect to PostgreSQL: {error}") from None
    if encoding not in ("UTF8", "SQL_ASCII"):
        raise ChainfillError(f"The database has the encoding {encoding}. Event strings need UTF8.")
