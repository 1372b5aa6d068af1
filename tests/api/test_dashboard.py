"""The dashboard in a real browser."""

import asyncio
import os
import re
import shutil
import signal
import time

import pytest
from playwright.async_api import async_playwright, expect

from chainfill.api.auth import keys
from chainfill.metastore import manifest as records
from tests.api.scripted_leader import POOL_NAME, get_block_hash

BROWSER_PATH = next(filter(None, map(shutil.which, ["chromium", "chromium-browser", "google-chrome"])), None)

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif(BROWSER_PATH is None and not os.environ.get("CI"), reason="Chromium is not on PATH"),
]
expect.set_options(timeout=30_000)


@pytest.fixture
async def page():
    """Fails the test on a script error or a request to another host."""
    assert BROWSER_PATH, "CI is set, and Chromium is not on PATH"
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=BROWSER_PATH)
        page = await browser.new_page()
        errors, urls = [], []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: urls.append(request.url))
        yield page
        await browser.close()
    assert errors == []
    assert all(url.startswith("http://127.0.0.1:") for url in urls)


async def run_query(page, kind, text):
    await page.get_by_label("Query type").select_option(kind)
    await page.get_by_label("Query", exact=True).fill(text)
    await page.get_by_role("button", name="Run").click()


async def test_dashboard_follows_a_backfill_and_shows_text_as_text(deployment, leader, page):
    await leader.save_blocks(0, 29)
    await leader.save_blocks(60, 100)
    server = await deployment.start_server()
    await page.goto(server.url)
    await leader.publish_progress(endpoint_error="<b>HTTP 502</b>")
    await expect(page.locator(".state")).to_have_text("backfilling 70.3%")
    await expect(page.locator(".map .saved")).to_have_count(2)
    await expect(page.locator(".map .in-flight")).to_have_attribute("title", "in-flight: 30 to 44")
    await expect(page.locator(".figures")).to_contain_text("ETA2 min")
    await expect(page.locator(".endpoints")).to_contain_text("<b>HTTP 502</b>")
    await expect(page.locator("#cluster")).to_contain_text("node0: 2 workers")
    await expect(page.locator(".endpoints")).to_contain_text("2,000 blocks")
    await page.get_by_text("Sources", exact=True).click()
    await expect(page.locator(".sources tbody tr").first).to_contain_text("29")

    await leader.commit(records.SetStallReason("<i>pruned</i>"))
    await expect(page.locator(".chain .alert")).to_have_text("<i>pruned</i>")
    await leader.commit(records.SetStallReason(None))
    await leader.save_blocks(30, 59)
    await leader.mine_blocks(10)
    await leader.reorganize(107, length=3)
    await expect(page.locator(".state")).to_have_text("live")
    await expect(page.locator(".reorgs tbody")).to_contain_text("107")

    await run_query(page, "children", "source=Pool")
    await expect(page.locator("#query-result tbody tr")).to_have_count(3)
    await expect(page.locator("#query-result")).to_contain_text(POOL_NAME)
    await run_query(page, "children", "source=Pool&limit=2")
    await page.get_by_role("button", name="Next page").click()
    await expect(page.locator("#query-summary")).to_contain_text("1 row, test through")
    await expect(page.get_by_role("button", name="Next page")).to_be_hidden()
    await page.locator("#query-result tbody tr").click()
    await expect(page.locator("#query-detail")).to_contain_text('"transaction_hash": "0x')
    await page.get_by_role("button", name="Close").click()
    await expect(page.locator("main :is(img, b, i, u)")).to_have_count(0)
    await run_query(page, "events", "source=<u>x</u>")
    await expect(page.locator("#query-summary")).to_contain_text("unknown source '<u>x</u>'")
    await expect(page.locator("main :is(img, b, i, u)")).to_have_count(0)

    await page.get_by_label("Query type").select_option("sql")
    await expect(page.get_by_label("Query", exact=True)).not_to_be_empty()
    await page.get_by_role("button", name="Run").click()
    await expect(page.locator("#query-result")).to_contain_text(POOL_NAME)


async def enter_key(page, token):
    await page.get_by_label("API key").fill(f" {token} ")
    await page.get_by_role("button", name="Connect").click()


async def test_dashboard_works_under_a_small_quota_and_its_key_can_be_changed(deployment, server, page):
    exhausted_token = await keys.create_key(deployment.store, "exhausted", 0.001, 1)
    token = await keys.create_key(deployment.store, "small", 1, 1)
    await page.goto((await deployment.start_server()).url)
    await enter_key(page, exhausted_token)
    await expect(page.locator("#connection")).to_contain_text("quota is 0.001 requests")
    await page.get_by_role("button", name="Change key").click()
    await enter_key(page, token)
    await expect(page.locator(".state")).to_have_text("live")
    await expect(page.get_by_label("API key")).to_be_hidden()
    await page.get_by_text("Sources", exact=True).click()
    await expect(page.locator(".sources tbody tr")).to_have_count(2)
    for limit in (1, 2, 3):
        await run_query(page, "events", f"limit={limit}")
        await expect(page.locator("#query-result tbody tr")).to_have_count(limit)
    await expect(page.locator("#connection")).to_be_hidden()


async def test_query_box_keeps_drafts_and_shows_details_and_errors_readably(server, page):
    await page.set_viewport_size({"width": 1000, "height": 500})
    await page.goto(server.url)
    await run_query(page, "events", "limit=20")
    await page.locator("#query-result tbody tr").first.click()
    await expect(page.locator("#query-detail")).to_be_in_viewport(ratio=1)
    await page.keyboard.press("Escape")

    await run_query(page, "sql", "SELECT 1,\n  FROM FROM")
    await expect(page.locator("#query-summary")).to_contain_text("LINE 2")
    *_, quoted_line, caret_line = (await page.locator("#query-summary").inner_text()).splitlines()
    assert quoted_line.rindex("FROM") == caret_line.index("^")
    for kind, draft in {"events": "limit=20", "sql": "SELECT 1,\n  FROM FROM"}.items():
        await page.get_by_label("Query type").select_option(kind)
        await expect(page.get_by_label("Query", exact=True)).to_have_value(draft)


async def test_query_box_shows_repeated_columns_and_explains_other_formats(server, page):
    await page.goto(server.url)
    await run_query(page, "sql", "SELECT 'first' AS address, 'second' AS address")
    await page.locator("#query-result tbody tr").click()
    await expect(page.locator("#query-detail")).to_contain_text(re.compile('"first".*"second"', re.DOTALL))
    await page.keyboard.press("Escape")

    await run_query(page, "events", "format=csv")
    await expect(page.locator("#query-summary")).to_contain_text("only JSON")


async def test_state_becomes_unknown_while_queries_are_retried(server, page):
    await page.goto(server.url)
    await expect(state := page.locator(".state")).to_have_text("live")
    await page.route("**/v1/**", lambda _: None)  # No request gets an answer.
    async with asyncio.timeout(30):
        while await state.inner_text() != "unknown":
            await run_query(page, "events", "limit=1")
            await asyncio.sleep(0.5)


async def test_lost_quorum_names_only_the_members_that_do_not_answer(testbed, page):
    indexer = testbed.start_cluster(testbed.start_simulator("tiny").config_path, worker_count=1)
    indexer.wait_for_head()
    await page.goto(indexer.api_urls[0])
    await expect(page.locator("#cluster")).to_contain_text("storage 3/3")
    try:
        for node in ("node1", "node2"):
            indexer.signal_processes("metadata", node, signal.SIGSTOP)
        await expect(page.locator("#cluster")).to_contain_text(
            re.compile("no quorum, no answer from node1 .*node2")
        )
        await expect(page.locator("#cluster")).not_to_contain_text(re.compile("node0 [(]|under-replicated"))
    finally:
        indexer.signal_processes(signal_number=signal.SIGCONT)


async def test_last_error_has_a_time_and_clears(server, leader, page):
    await page.goto(server.url)
    notice = page.locator(".last-error")
    for block, reason in {109: "first", 108: "second"}.items():
        rollback = records.Rollback(block, get_block_hash(block, 0), reason, time.time())
        leader.is_reporting = False
        await leader.commit(rollback)
        await expect(notice).to_contain_text(re.compile(rf"Last error, .*\d\d:\d\d:\d\d: {reason}"))
        await expect(notice).to_be_visible()
        if reason == "first":
            await page.get_by_role("button", name="Dismiss").click()
        else:
            await page.clock.set_system_time(time.time() + 3600)
        await expect(notice).to_be_hidden()


async def test_dashboard_shows_the_faults_of_a_cluster(testbed, page):
    simulator = testbed.start_simulator("six-chains", scale=0.01)
    indexer = testbed.start_cluster(simulator.config_path, worker_count=3)
    pair_counts = {}
    for chain in simulator.chains:
        indexer.wait_for_paused_head(chain)
        pair_counts[chain.chain] = chain.get("truth", source="V2Factory")["event_count"]
    await page.goto(indexer.api_urls[0])
    query, cell = "SELECT count(*) FROM V2Factory_PairCreated", page.locator("#query-result td")
    for label, count in {"All chains": sum(pair_counts.values()), "base": pair_counts["base"]}.items():
        await page.get_by_label("Query type").select_option("sql")
        await page.get_by_label("Chain", exact=True).select_option(label=label)
        await run_query(page, "sql", query)
        await expect(cell).to_have_text(str(count))

    failures = page.locator("#cluster .failed")
    await expect(page.locator("#cluster")).to_contain_text("node2: 1 worker")
    base = next(chain for chain in simulator.chains if chain.chain == "base")
    base.post("provider", outage="http")
    try:
        indexer.signal_processes("storage", "node1", signal.SIGSTOP)
        indexer.signal_processes("worker", "node2", signal.SIGSTOP)
        await expect(failures).to_contain_text(["no workers on node2 since", "storage 2/3, unhealthy: node1"])
    finally:
        indexer.signal_processes(signal_number=signal.SIGCONT)
    await expect(failures).to_have_text(["stalled: base"])

    await expect(page.locator(".chain", has_text="base").locator(".state")).to_have_text("stalled")
    await run_query(page, "sql", query)
    await expect(page.locator("#query-summary")).to_contain_text("to_block=finalized")
    await page.get_by_label("Last block").select_option(label="to_block=finalized")
    await run_query(page, "sql", query)
    truth = base.get("truth", source="V2Factory", to_block=base.get_status()["finalized_block"])
    await expect(cell).to_have_text(str(truth["event_count"]))

    indexer.kill()
    await expect(page.locator(".state")).to_have_text(["unknown"] * 6)
    await expect(page.locator("#connection")).to_contain_text("The server does not answer. The figures")
