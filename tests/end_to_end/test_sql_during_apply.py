"""While one chain backfills an `apply`, no SQL answer mixes two configs or lacks a named source."""

import threading
from contextlib import contextmanager

import pytest

from chainfill.testbed.http import HttpError
from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_timestamps import run_sql
from tests.harness.scripted_chain import build_address, build_log

HEAD_BLOCK = 100
TOKEN, VAULT = map(build_address, range(2))
VAULT_SOURCE = f'[sources.Vault]\nevents = ["Opened()"]\nchains.slow.addresses = ["{VAULT}"]\n'


def format_sources(argument, renamed_source):
    chains = "".join(f'chains.{name}.addresses = ["{TOKEN}"]\n' for name in ("fast", "slow"))
    return (
        f'[sources.Token]\nevents = ["Sent(address indexed {argument})"]\n{chains}'
        f'[sources.{renamed_source}]\nevents = ["Paid()"]\n{chains}'
    )


@contextmanager
def hold_vault_backfill(chain):
    get_logs, is_released = chain._eth_getlogs, threading.Event()

    def get_logs_with_delay(log_filter):
        if VAULT in str(log_filter) and int(log_filter.get("fromBlock", "0xff"), 16) <= 30:
            is_released.wait(60)
        return get_logs(log_filter)

    chain._eth_getlogs = get_logs_with_delay
    try:
        yield
    finally:
        is_released.set()


def test_query_is_exact_or_refused_until_all_chains_have_the_config(testbed):
    fast, slow = (
        testbed.start_scripted_chain(head_block=HEAD_BLOCK, finality_depth=10, chain_id=chain_id)
        for chain_id in (901, 902)
    )
    for chain in fast, slow:
        chain.add_log(20, build_log(TOKEN, "Sent(address)", [VAULT]))
        chain.add_log(21, build_log(TOKEN, "Paid()"))
    slow.add_log(30, build_log(VAULT, "Opened()"))
    chains = fast.format_config("fast") + slow.format_config("slow")
    indexer = testbed.start_indexer(testbed.write_config(chains + format_sources("receiver", "Old")))
    indexer.wait_for_watermark(HEAD_BLOCK, chain="slow")
    old_version = indexer.wait_for_watermark(HEAD_BLOCK, chain="fast")["config_version"]
    config = chains + format_sources("payee", "New") + VAULT_SOURCE
    expected_rows = {
        "SELECT count(*)::INT FROM New_Paid": [[2]],
        "SELECT count(*)::INT FROM events WHERE source = 'Old'": [[0]],
        "SELECT count(payee)::INT FROM Token_Sent": [[2]],
        "SELECT count(args->>'$.payee')::INT FROM events": [[2]],
        "SELECT count(*)::INT FROM slow.events WHERE source = 'Vault'": [[1]],
        "SELECT count(*)::INT FROM slow.events WHERE event = 'Opened'": [[1]],
        f"SELECT count(*)::INT FROM slow.events WHERE address = '{VAULT}'": [[1]],
    }
    with hold_vault_backfill(slow):
        apply_config(testbed, indexer, config)
        indexer.wait_for_status(lambda status: status["pending_config_version"], "the backfill", chain="slow")
        indexer.wait_for_status(
            lambda status: status["config_version"] != old_version, "a switch", chain="fast"
        )
        for query in ("SELECT count(*) FROM Old_Paid", *expected_rows):
            with pytest.raises(HttpError, match="503"):
                run_sql(indexer, query, to_block=50, timeout=0)
        query = "SELECT count(receiver)::INT FROM slow.Token_Sent, fast.events WHERE source = 'Token'"
        assert run_sql(indexer, query, to_block=50) == [[1]]
        assert run_sql(indexer, "SELECT count(*)::INT FROM slow.Old_Paid", to_block=50) == [[1]]
        assert run_sql(indexer, "SELECT count(*)::INT FROM events WHERE event = 'Paid'", to_block=50) == [[2]]
    apply_config(testbed, indexer, config, "--wait")
    assert {query: run_sql(indexer, query, to_block=50) for query in expected_rows} == expected_rows


def test_table_of_a_moved_source_is_refused_only_if_it_reads_the_old_config(testbed):
    fast, slow, third = (
        testbed.start_scripted_chain(head_block=HEAD_BLOCK, finality_depth=10, chain_id=chain_id)
        for chain_id in (901, 902, 903)
    )
    chains = {"fast": fast, "slow": slow, "third": third}
    base_config = "".join(chain.format_config(name) for name, chain in chains.items())
    base_config += '[sources.Base]\nevents = ["Closed()"]\n'
    for name, chain in chains.items():
        chain.add_log(20, build_log(TOKEN, "Paid()"))
        base_config += f'chains.{name}.addresses = ["{TOKEN}"]\n'

    def format_config(*names):
        rules = "".join(f'chains.{name}.addresses = ["{TOKEN}"]\n' for name in names)
        return f'{base_config}[sources.Token]\nevents = ["Paid()"]\n{rules}'

    indexer = testbed.start_indexer(testbed.write_config(format_config("slow", "third")))
    for name in chains:
        indexer.wait_for_watermark(HEAD_BLOCK, chain=name)
    old_version = indexer.wait_for_watermark(HEAD_BLOCK, chain="fast")["config_version"]
    config = format_config("fast", "third") + VAULT_SOURCE
    with hold_vault_backfill(slow):
        apply_config(testbed, indexer, config)
        indexer.wait_for_status(lambda status: status["pending_config_version"], "the backfill", chain="slow")
        indexer.wait_for_status(
            lambda status: status["config_version"] != old_version, "a switch", chain="fast"
        )
        for table in ("Token_Paid WHERE true", "events WHERE event = 'Paid'"):
            query = f"SELECT count(*)::INT FROM {table}"
            for predicate in ("true", "chain <> 'third'"):
                with pytest.raises(HttpError, match="503"):
                    run_sql(indexer, f"{query} AND {predicate}", to_block=50, timeout=0)
            assert run_sql(indexer, f"{query} AND chain = 'third'", to_block=50) == [[1]]
            assert run_sql(indexer, f"{query} AND chain <> 'slow'", to_block=50) == [[2]]
    apply_config(testbed, indexer, config, "--wait")
    assert run_sql(indexer, "SELECT count(*)::INT FROM Token_Paid", to_block=50) == [[2]]
