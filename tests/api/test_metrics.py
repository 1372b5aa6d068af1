import re
from pathlib import Path
from unittest.mock import AsyncMock

from prometheus_client.parser import text_string_to_metric_families

from chainfill.metastore.commit_log import CommitLog
from chainfill.metastore.store import MetadataUnavailableError
from tests.harness.waiting import wait_until_async

ALERT_RULES_PATH = Path(__file__).parents[2] / "deploy" / "alerts.yml"


async def scrape_metrics(server):
    async with server.request("/metrics") as response:
        return list(text_string_to_metric_families(await response.text()))


def sum_samples(families, name, **labels):
    samples = [sample for family in families for sample in family.samples if sample.name == name]
    return sum(sample.value for sample in samples if labels.items() <= sample.labels.items())


async def test_any_process_reports_the_chain_and_the_requests_of_its_node(deployment, server, leader):
    await leader.publish_progress()
    other_server = await deployment.start_server()
    await server.get("events")
    await server.get_error("events", 400, limit=0)
    await other_server.get("events")
    route = "/v1/chains/{chain}/events"

    async def scrape_all_requests():
        families = await scrape_metrics(other_server)
        return sum_samples(families, "chainfill_api_response_seconds_count", route=route) == 3 and families

    families = await wait_until_async(scrape_all_requests, timeout=30)
    assert sum_samples(families, "chainfill_api_responses_total", route=route, outcome="ok") == 2
    assert sum_samples(families, "chainfill_api_responses_total", outcome="invalid_request") == 1
    assert sum_samples(families, "chainfill_watermark_block", chain="test") == 110
    assert sum_samples(families, "chainfill_chain_state", state="live") == 1
    assert sum_samples(families, "chainfill_endpoint_calls_total", endpoint="rpc.example") == 1200
    assert sum_samples(families, "chainfill_workers") == 2


async def test_calls_are_shown_by_method_and_purpose(server, leader):
    await leader.publish_progress()

    async def get_counts():
        return (await server.get("activity"))["calls_by_purpose"]

    assert await wait_until_async(get_counts, timeout=30) == {"backfill": 700, "recheck": 500}
    labels = {"method": "eth_getLogs", "purpose": "recheck"}
    assert sum_samples(await scrape_metrics(server), "chainfill_endpoint_calls_total", **labels) == 400
    assert (await server.get("activity"))["weight_by_purpose"] == {"backfill": 700, "recheck": 1233.3}
    labels["method"] = "eth_getBlockReceipts"
    assert (
        sum_samples(await scrape_metrics(server), "chainfill_endpoint_call_weight_total", **labels) == 833.3
    )


async def test_blocked_verification_shows_in_the_status_and_the_metrics(server, leader):
    await leader.publish_progress(verification_warning="block 7 is undecided")

    async def get_warning():
        return (await server.get(""))["verification_warning"]

    assert await wait_until_async(get_warning, timeout=30) == "block 7 is undecided"
    assert sum_samples(await scrape_metrics(server), "chainfill_verification_blocked") == 1


async def test_server_that_has_never_read_the_log_omits_the_chain(deployment, monkeypatch):
    monkeypatch.setattr(CommitLog, "read", AsyncMock(side_effect=MetadataUnavailableError("no quorum")))
    families = await scrape_metrics(await deployment.start_server())

    names = {sample.name for family in families for sample in family.samples if "chain" in sample.labels}
    assert names == {"chainfill_metadata_read_age_seconds"}


async def test_alert_rules_name_only_exported_metrics(server):
    exported = {family.name for family in await scrape_metrics(server)}
    named = set(re.findall(r"chainfill_\w+", ALERT_RULES_PATH.read_text()))
    assert named
    assert {re.sub("_(total|bucket)$", "", name) for name in named} <= exported
