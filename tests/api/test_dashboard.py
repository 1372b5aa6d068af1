"""The dashboard in a real browser."""

import os
import shutil

import pytest
from playwright.async_api import async_playwright, expect

from chainfill.api.auth import keys
from chainfill.metastore import manifest as records
from tests.api.scripted_leader import POOL_NAME

BROWSER_PATH = next(filter(None, map(shutil.which, ["chromium", "chromium-browser", "google-chrome"])), None)

pytestmark = pytest.mark.skipif(
    BROWSER_PATH is None and not os.environ.get("CI"), reason="Chromium is not on PATH"
)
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
    await expect(page.locator("#query-summary")).to_contain_text("1 row through")
    await expect(page.get_by_role("button", name="Next page")).to_be_hidden()
    await page.locator("#query-result tbody tr").click()
    await expect(page.locator("#query-detail")).to_contain_text('"transaction_hash": "0x')
    await expect(page.locator("main :is(img, b, i, u)")).to_have_count(0)
    await run_query(page, "events", "source=<u>x</u>")
    await expect(page.locator("#query-summary")).to_contain_text("unknown source '<u>x</u>'")
    await expect(page.locator("main :is(img, b, i, u)")).to_have_count(0)

    await page.get_by_label("Query type").select_option("sql")
    await expect(page.get_by_label("Query", exact=True)).not_to_be_empty()
    await page.get_by_role("button", name="Run").click()
    await expect(page.locator("#query-result")).to_contain_text(POOL_NAME)


async def test_dashboard_asks_for_a_key(deployment, page):
    token = await keys.create_key(deployment.store, "operator", 100, 1)
    await page.goto((await deployment.start_server()).url)
    await page.get_by_label("API key").fill(f" {token} ")
    await page.get_by_role("button", name="Connect").click()
    await expect(page.locator(".chain h2")).to_have_text("test")
    await expect(page.get_by_label("API key")).to_be_hidden()
