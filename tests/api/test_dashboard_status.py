"""The dashboard shows what `chainfill status` shows. The tests edit the server's overview on its way."""

from playwright.async_api import expect

from tests.api.test_dashboard import page, pytestmark

__all__ = ["page", "pytestmark"]


async def open_dashboard(page, server, statuses, **cluster_fields):
    """`statuses` has the fields that differ from the server's chain, by chain name."""
    overview = await server.get("/v1/overview")
    overview["chains"] = [
        overview["chains"][0] | fields | {"chain": name} for name, fields in statuses.items()
    ]
    overview["activities"] *= len(statuses)
    overview["cluster"] |= cluster_fields
    await page.route("**/v1/overview", lambda route: route.fulfill(json=overview))
    await page.goto(server.url)
    await expect(page.locator(".state")).to_have_count(len(statuses))


async def test_card_has_failing_views_derived_frontiers_and_its_own_leader(server, page):
    views = [
        {"name": "prices", "built_block": 7, "error": "<b>Conversion Error</b>"},
        {"name": "totals", "built_block": 110, "error": None},
    ]
    statuses = {"first": {"views": views, "transaction_frontier": 12, "call_frontier": 34}, "second": {}}
    leaders = {"first": {"node": "node0", "term": 1}, "second": {"node": "node1", "term": 2}}

    await open_dashboard(page, server, statuses, leader="node0", chain_leaders=leaders)

    first, second = await page.locator(".chain").all()
    await expect(first.locator(".alert")).to_have_text("View prices: <b>Conversion Error</b>")
    await expect(first.locator(".figures")).to_contain_text("Transaction fields12")
    await expect(first.locator(".figures")).to_contain_text("Calls34")
    await expect(first.locator(".identity")).to_contain_text("leader node0")
    await expect(second.locator(".identity")).to_contain_text("leader node1")
    await expect(first.locator(".state")).to_have_class("state incomplete")
    await expect(second.locator(".state")).to_have_class("state live")
    await expect(page.locator("#cluster")).to_contain_text("incomplete tables: first")
    await expect(second.locator(".alert")).to_be_hidden()
    await expect(second.locator(".figures")).not_to_contain_text("Calls")
    await expect(page.locator("#cluster")).to_contain_text("leaders node0, node1")


async def test_stalled_chain_is_on_the_first_screen_and_large_figures_do_not_overlap(server, page):
    statuses = {f"chain{index}": {"saved_event_count": 20_000_000_000} for index in range(6)}
    statuses["chain5"] = {"state": "stalled", "stall_reason": "no endpoint answers"}

    await open_dashboard(page, server, statuses)

    is_overflowing = "items => items.some(item => item.scrollWidth > item.clientWidth)"
    assert not await page.locator(".figures dd").evaluate_all(is_overflowing)
    await expect(page.locator("#cluster").get_by_text("stalled: chain5")).to_be_in_viewport()
