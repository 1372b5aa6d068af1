"""Runs one follower for each chain."""

import contextlib
import logging
import queue
import threading
import time
from collections.abc import Callable, Sequence
from typing import NoReturn, TypeVar

import psycopg

from chainfill.api_requests import ApiRequestError, request_json
from chainfill.runtime.errors import ChainfillError
from chainfill.sinks.feed_client import SILENCE_TIMEOUT_SECONDS, AccessResolver, FeedClient
from chainfill.sinks.postgres.connection import open_connection
from chainfill.sinks.postgres.errors import describe_error, is_login_postponed
from chainfill.sinks.postgres.follower import LOG_INTERVAL_SECONDS, RETRY_SECONDS, ChainFollower

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

CHAIN_POLL_SECONDS = 3.0
_TEMPORARY_API_CODES = ("incomplete_range", "stale_head", "unavailable")


def run_sink(
    dsn: str,
    resolve_access: AccessResolver,
    chains: Sequence[str],
    is_finalized_only: bool,
    connection_count: int,
) -> NoReturn:
    """Follow `chains`, or without any all chains, those that are added later too.

    Both servers must answer at the start, so that a wrong address is reported and not retried.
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
    served_chains = _call_when_ready(list_chains)
    if not set(chains) <= set(served_chains):
        time.sleep(CHAIN_POLL_SECONDS)  # The server may be loading a chain that `apply` has just added.
        served_chains = _call_when_ready(list_chains)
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


def _call_when_ready(call: Callable[[], ResultT]) -> ResultT:
    """Repeat `call` while its server answers that it is not ready."""
    log_time = time.monotonic()
    while True:
        try:
            return call()
        except (ApiRequestError, psycopg.OperationalError) as error:
            if not (
                error.code in _TEMPORARY_API_CODES
                if isinstance(error, ApiRequestError)
                else is_login_postponed(error)
            ):
                raise
            if time.monotonic() >= log_time:
                log_time += LOG_INTERVAL_SECONDS
                logger.warning("Waiting to start: %s", describe_error(error))
        time.sleep(RETRY_SECONDS)


def _check_database(dsn: str) -> None:
    try:
        with _call_when_ready(lambda: open_connection(dsn)) as connection:
            encoding = connection.info.parameter_status("server_encoding")
    except psycopg.OperationalError as error:
        raise ChainfillError(f"Cannot connect to PostgreSQL: {error}") from None
    if encoding not in ("UTF8", "SQL_ASCII"):
        raise ChainfillError(f"The database has the encoding {encoding}. Event strings need UTF8.")
