"""The steps of `chainfill verify`, which reads the stored side through the HTTP API."""

import asyncio
import sys
from collections import defaultdict
from collections.abc import Callable, Coroutine, Sequence
from contextlib import closing, suppress
from dataclasses import replace
from pathlib import Path
from urllib.parse import quote, urlencode

import numpy as np
import pyarrow as pa
from rich.console import Console
from rich.progress import Progress

from chainfill.api_requests import ExactReader, open_response, request_json
from chainfill.cli.verify_derived import DerivedReport, DerivedVerifier, join_parts
from chainfill.ingest.blocks.receipts_reader import get_profile
from chainfill.ingest.verification import VerificationReport, Verifier, exclude_children
from chainfill.metastore.derived import list_timeline_specs
from chainfill.model.abi.renderer import restore_logs
from chainfill.model.config.endpoints import build_endpoints
from chainfill.model.config.model import ChainConfig, ChainDefinition, Config
from chainfill.model.logs import LogBatch
from chainfill.model.matching import ChildSet, Matcher
from chainfill.query.views.config import load_config
from chainfill.rpc.client import ChainClient, RpcTransport
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.rpc.endpoints.observations import ObservedProfile
from chainfill.rpc.endpoints.unconfirmed_ranges import BlockRange
from chainfill.rpc.errors import RpcError
from chainfill.rpc.invalid_logs import InvalidLogScope
from chainfill.rpc.preflight import check_endpoints
from chainfill.runtime.errors import ChainfillError, get_first_error
from chainfill.runtime.printable import escape_unprintable

CHILDREN_PAGE_SIZE = 10_000
POLL_INTERVAL_SECONDS = 0.5
PROBE_TIMEOUT_SECONDS = 5.0
STALL_TIMEOUT_SECONDS = 15.0


class StoredChain:
    def __init__(self, api_url: str, api_key: str | None, definition: ChainDefinition) -> None:
        self._server = (api_url, api_key)
        self._definition = definition
        self._path = f"/v1/chains/{quote(definition.name, safe='')}"
        self.status = request_json(*self._server, self._path)
        self._check_version(self.status["config_version"])

    def _check_version(self, served_version: str) -> None:
        """Every response is checked, since another config can become active at any time."""
        api_url, definition = self._server[0], self._definition
        if served_version != definition.version:
            raise ChainfillError(
                f"{api_url} serves config version {served_version} of {definition.name}, "
                f"but the file has version {definition.version}. Pass the config that the deployment runs."
            )

    def resolve_range(self, first_block: int | None, last_block: int | None) -> BlockRange:
        finalized_block = self.status["finalized_block"]
        if warning := self.status.get("finality_warning"):
            print(
                f"Checking up to the watermark, so a reorg can cause differences: {warning}", file=sys.stderr
            )
            finalized_block = self.status["watermark"]
        if finalized_block is None:
            raise ChainfillError(f"No finalized block of {self._definition.name} is stored yet.")
        if first_block is None:
            first_block = min(source.start_block for source in self._definition.sources)
        last_block = finalized_block if last_block is None else last_block
        if last_block > finalized_block:
            raise ChainfillError(
                f"--to-block {last_block} is above the last finalized block, {finalized_block}."
            )
        if first_block > last_block:
            raise ChainfillError(
                f"--from-block {first_block} is above the last block to check, {last_block}."
            )
        return first_block, last_block

    def read_children(self, last_block: int) -> dict[str, ChildSet]:
        addresses: dict[str, bytearray] = defaultdict(bytearray)
        blocks: dict[str, list[int]] = defaultdict(list)
        parameters = {"to_block": last_block, "limit": CHILDREN_PAGE_SIZE}
        while any(source.factories for source in self._definition.sources):
            page = request_json(*self._server, f"{self._path}/children?{urlencode(parameters)}")
            self._check_version(page["config_version"])
            for child in page["children"]:
                addresses[child["source"]] += bytes.fromhex(child["address"][2:])
                blocks[child["source"]].append(child["creation_block"])
            if page["next_cursor"] is None:
                break
            parameters["cursor"] = page["next_cursor"]
        child_sets = {source.fingerprint: ChildSet() for source in self._definition.sources}
        for source in self._definition.sources:
            rows = np.frombuffer(addresses[source.name], np.uint8).reshape(-1, 20)
            child_sets[source.fingerprint].add(rows, np.array(blocks[source.name], np.int64))
        return child_sets

    def read_logs(self, first_block: int, last_block: int) -> LogBatch:
        return LogBatch.concatenate(list(map(restore_logs, self.read_events(first_block, last_block))))

    def read_events(self, first_block: int, last_block: int) -> list[pa.RecordBatch]:
        return self._read_batches(
            "events", from_block=first_block, to_block=last_block, format="arrow", decode="false"
        )

    def read_call_rows(self, table_name: str, first_block: int, last_block: int) -> bytes:
        """Return them as CSV."""
        batches = self._read_batches(
            f"calls/{quote(table_name)}", from_block=first_block, to_block=last_block
        )
        return b"".join(content for batch in batches for content in batch["rows"].to_pylist())

    def _read_batches(self, route: str, **parameters: int | str) -> list[pa.RecordBatch]:
        with open_response(*self._server, f"{self._path}/{route}?{urlencode(parameters)}") as response:
            batches = list(pa.ipc.open_stream(ExactReader(response)))
            version = response.headers["Chainfill-Config-Version"]  # A proxy may drop it.
        self._check_version(version or request_json(*self._server, self._path)["config_version"])
        return [batch for batch in batches if len(batch)]


def load_chain(config_path: Path, chain_name: str | None) -> ChainConfig:
    chains = load_config(config_path).chains
    if chain_name is None and len(chains) == 1:
        [chain_name] = chains
    if chain_name is None or chain_name not in chains:
        raise ChainfillError(f"--chain must be one of: {', '.join(chains)}.")
    return chains[chain_name]


async def _adopt_profile(reference: ChainClient, configured: ChainConfig, transport: RpcTransport) -> None:
    """An endpoint that damages every response looks like one of a chain without roots. Another one tells."""
    if (await get_profile(reference.get_head_client(0))).receipt_encoding is not None:
        return
    with closing(LocalPermitSource({configured.definition.name: configured})) as permits:
        client = ChainClient(configured, transport, permits)
        for index in range(len(configured.endpoints)):
            with suppress(TimeoutError):
                profile = await asyncio.wait_for(
                    get_profile(client.get_head_client(index)), PROBE_TIMEOUT_SECONDS
                )
                reference.get_head_client(0).report(ObservedProfile(profile))


async def _run_unless_stalled(
    coroutine: Coroutine[object, object, None],
    get_stall_reason: Callable[[], str | None],
    count_blocks: Callable[[], int],
) -> None:
    """Raises `RpcError` once there has been a reason, and no further block, for `STALL_TIMEOUT_SECONDS`."""
    task, stalled_seconds, block_count = asyncio.create_task(coroutine), 0.0, 0
    try:
        while not (await asyncio.wait([task], timeout=POLL_INTERVAL_SECONDS))[0]:
            reason, previous_count, block_count = get_stall_reason(), block_count, count_blocks()
            is_stalled = reason and block_count == previous_count
            stalled_seconds = stalled_seconds + POLL_INTERVAL_SECONDS if is_stalled else 0.0
            if stalled_seconds > STALL_TIMEOUT_SECONDS:
                raise RpcError(f"Cannot read the reference: {reason}")
        await task
    except ExceptionGroup as errors:
        raise get_first_error(errors) from None
    finally:
        task.cancel()
        await asyncio.wait([task])


async def compare_ranges(
    configured: ChainConfig,
    rpc_url: str | None,
    stored: StoredChain,
    ranges: Sequence[BlockRange],
    uses_receipts: bool,
    is_events_only: bool = False,
) -> tuple[VerificationReport, DerivedReport]:
    chain = (
        configured
        if rpc_url is None
        else replace(configured, endpoints=build_endpoints(rpc_url, "--rpc-url"))
    )
    name = chain.definition.name
    await check_endpoints(Config({name: chain}))
    children = stored.read_children(ranges[-1][1])
    matcher = Matcher(
        chain.definition, {key: exclude_children(item, ranges) for key, item in children.items()}
    )

    event_counts: dict[BlockRange, int] = {}

    async def read_stored_logs(first_block: int, last_block: int) -> LogBatch:
        logs = await asyncio.to_thread(stored.read_logs, first_block, last_block)
        event_counts[first_block, last_block] = len(logs)
        return logs

    console = Console(stderr=True)
    async with RpcTransport() as transport:
        with (
            closing(LocalPermitSource({name: chain})) as permits,
            Progress(console=console, transient=True, disable=not console.is_terminal) as progress,
        ):
            head_block = stored.status["head_block"] or ranges[-1][1]
            client = ChainClient(chain, transport, permits)
            verifier = Verifier(client, matcher, head_block, read_stored_logs)
            bar = progress.add_task("Verifying", total=sum(last - first + 1 for first, last in ranges))

            async def compare() -> None:
                if uses_receipts and rpc_url is not None:
                    await _adopt_profile(client, configured, transport)
                with InvalidLogScope(chain.definition.sources, matcher.child_sets).activate():
                    await (verifier.compare_with_receipts if uses_receipts else verifier.compare_with_logs)(
                        ranges
                    )

            def update_progress() -> int:
                progress.update(bar, completed=verifier.report.block_count)
                return verifier.report.block_count

            await _run_unless_stalled(
                compare(),
                lambda: permits.get_stall_reason(name) or permits.describe_log_timeouts(name),
                update_progress,
            )
            derived = DerivedVerifier(client, Matcher(chain.definition, children), stored)
            if not is_events_only:
                parts = list(join_parts(event_counts))
                await derived.compare_parts(progress.track(parts, description="Transaction fields and calls"))
    verifier.compare_children(children, ranges)
    return verifier.report, derived.report


def _print_derived_report(definition: ChainDefinition, report: DerivedReport, is_events_only: bool) -> None:
    for description in report.differences:
        print(escape_unprintable(description))
    if unlisted_count := report.difference_counts.total() - len(report.differences):
        print(f"... and {unlisted_count:,} more")
    for spec in list_timeline_specs(definition):
        label = spec.label
        if is_events_only or spec.is_volatile:
            reason = (
                "--events-only is set" if is_events_only else 'the rows of at = "latest" belong to no block'
            )
            print(f"{label}: not compared, since {reason}.")
            continue
        print(
            f"{label}: {report.difference_counts[label]:,} differences in {report.row_counts[label]:,} rows."
        )
        if gaps := [gap for gap in report.gaps if gap.label == label]:
            blocks = f"blocks {gaps[0].first_block} to {gaps[-1].last_block}"
            print(
                escape_unprintable(f"{label}: some rows of {blocks} could not be compared: {gaps[0].cause}")
            )


def print_report(
    definition: ChainDefinition, report: VerificationReport, derived: DerivedReport, is_events_only: bool
) -> None:
    chain_name = definition.name
    for difference in report.differences:
        fields = f" ({', '.join(difference.fields)})" if difference.fields else ""
        print(
            f"{difference.kind}{fields}: block {difference.block_number}, log {difference.log_index} of "
            f"transaction 0x{difference.transaction_hash.hex()}, address 0x{difference.address.hex()}"
        )
    for child in report.child_differences:
        address = f"0x{child.address.hex()}"
        print(f"{child.kind} child: block {child.block_number}, source {child.source}, address {address}")
    if unlisted_count := report.difference_count - len(report.differences) - len(report.child_differences):
        print(f"... and {unlisted_count:,} more")
    print(
        f"{chain_name}: {report.difference_count:,} differences in {report.event_count:,} events "
        f"of {report.block_count:,} blocks."
    )
    if report.proven_block_count is not None:
        print(
            f"The reference is proven complete for {report.proven_block_count:,} of {report.block_count:,} "
            "blocks, by their headers' receiptsRoot or bloom, or because the chain skips their numbers."
        )
    if report.renumbered_count:
        print(
            f"The reference gives {report.renumbered_count:,} events another transaction_index or log_index. "
            "They need no repair."
        )
    _print_derived_report(definition, derived, is_events_only)
    if blocks := report.different_blocks | derived.different_blocks:
        print("With rpc_urls set to an endpoint that has these events right, run:")
        for first_block, last_block in replace(report, different_blocks=blocks).list_repair_ranges():
            print(f"  chainfill repair {chain_name} --from-block {first_block} --to-block {last_block}")
