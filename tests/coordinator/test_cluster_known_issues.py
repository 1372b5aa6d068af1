"""Expected failures of the table "Clusters" in docs/known-issues.md."""

import asyncio
import time

from chainfill.coordinator.leadership.account_shares import apply_account_rates, group_chains
from chainfill.model.config import parse_config
from chainfill.storage.object_store.replicated.pacing import SweepPacer
from tests.harness.known_issues import check_expected, mark_known_issue

CHAIN_COUNT = 50


@mark_known_issue("A learned rate limit needs one learner")
def test_chains_that_share_an_account_without_a_rate_can_have_several_leaders(tmp_path):
    names = [f"c{index}" for index in range(CHAIN_COUNT)]
    text = "".join(
        f'[chains.{name}]\nchain_id = 1\nrpc_urls = [{{ url = "http://a", account = "a" }}]\n'
        for name in names
    )
    text += '[sources.Any]\nevents = ["Ping()"]\n'
    text += "".join(f'chains.{name} = {{ addresses = "*" }}\n' for name in names)
    chains = apply_account_rates(parse_config(text, tmp_path).chains.values())
    assert len(chains) == CHAIN_COUNT

    check_expected(len(group_chains(chains, [])) > 1, "all chains must have one leader")


@mark_known_issue("Each chain asks every storage node, and a process sends 100 such requests a second")
def test_each_chain_sweeps_240_storage_nodes_within_30_seconds(virtual_loop):
    async def time_sweeps():
        pacer, start_time = SweepPacer(), time.monotonic()
        await asyncio.gather(*(pacer.wait_for_slot(240) for _ in range(CHAIN_COUNT)))
        return time.monotonic() - start_time

    seconds = virtual_loop.run_until_complete(time_sweeps())
    check_expected(seconds < 30, f"the last chain's sweep started after {seconds:.0f} s")
