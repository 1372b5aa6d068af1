"""The control API: ground truth, counters, and changes to the chain and its providers."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from dataclasses import asdict, replace
from functools import cache, partial
from typing import Any

import msgspec
import numpy as np
import psutil
from aiohttp import web
from numpy.typing import NDArray

from chainfill.simulator import truth
from chainfill.simulator.catalog import Kind
from chainfill.simulator.columns import identify_hash
from chainfill.simulator.config_file import format_config
from chainfill.simulator.dialects import DEFAULT_ERRORS
from chainfill.simulator.floor import compute_floor
from chainfill.simulator.log_faults import apply_faults, find_faults
from chainfill.simulator.profiles import convert_settings
from chainfill.simulator.runtime import ChainRuntime
from chainfill.simulator.settings import Action, Count, ProviderSettings, SimulatorError
from chainfill.simulator.shared_state import COUNTER_INDEXES, MAX_COUNTED_BLOCKS, METHODS, TOTALS
from chainfill.simulator.swap_totals import list_swap_totals
from chainfill.simulator.timeline import Reorg
from chainfill.simulator.truth import Scope

MAX_LISTED_BLOCKS = 100_000

Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]


class Query(msgspec.Struct, forbid_unknown_fields=True):
    from_block: Count = 0
    to_block: Count | None = None
    branch: int | None = None
    source: list[str] = []
    endpoint: Count | None = None
    timestamps: bool = True
    indexes: bool = True
    raw: bool = False
    transactions: bool = False
    hash: str = ""
    address: str = ""


def _encode_response(value: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), status=status, content_type="application/json")


def _list_endpoints(runtime: ChainRuntime, is_portal: bool = False) -> list[int]:
    return [index for index, item in enumerate(runtime.document.providers) if item.is_portal == is_portal]


def format_rpc_urls(base_url: str, runtime: ChainRuntime) -> list[str]:
    return [f"{base_url}/rpc/{runtime.chain.name}/{index}" for index in _list_endpoints(runtime)]


def format_portal_url(base_url: str, runtime: ChainRuntime) -> str | None:
    indexes = _list_endpoints(runtime, is_portal=True)
    return f"{base_url}/portal/{indexes[0]}/datasets/{runtime.chain.name}" if indexes else None


def format_cluster_config(base_url: str, runtimes: Mapping[str, ChainRuntime]) -> str:
    rpc_urls = {name: format_rpc_urls(base_url, runtime) for name, runtime in runtimes.items()}
    portal_urls = {name: format_portal_url(base_url, runtime) for name, runtime in runtimes.items()}
    return format_config([runtime.chain for runtime in runtimes.values()], rpc_urls, portal_urls)


@cache
def _describe_reorg(runtime: ChainRuntime, reorg: Reorg) -> dict[str, Any]:
    removed_children = np.setdiff1d(
        runtime.get_view(reorg.old_branch).find_children(reorg.ancestor_block + 1, reorg.old_head),
        runtime.get_view(reorg.new_branch).find_children(reorg.ancestor_block + 1, reorg.new_head),
    )
    return asdict(reorg) | {
        "time": runtime.genesis_time + reorg.time,
        "removed_children": [runtime.chain.format_address(child) for child in removed_children.tolist()],
    }


class ChainControl:
    """One control request to one chain. Each public method returns a JSON value."""

    def __init__(self, runtime: ChainRuntime, node_pids: list[int], base_url: str, query: Query, body: bytes):
        self._runtime = runtime
        self._node_pids = node_pids
        self._base_url = base_url
        self._query = query
        self._body = body

    def _get_scope(self) -> Scope:
        query, timeline = self._query, self._runtime.get_timeline()
        branch = timeline.branch if query.branch is None else query.branch
        if branch not in timeline.ancestries:
            raise SimulatorError(f"Unknown branch {branch}")
        head = max([timeline.heads[branch], *(r.old_head for r in timeline.reorgs if r.old_branch == branch)])
        if query.to_block is not None and query.to_block > head:
            raise SimulatorError(
                f"to_block {query.to_block} is above block {head}, the head of branch {branch}"
            )
        for name in query.source:
            if name not in Kind.__members__:
                raise SimulatorError(f"Unknown source {name!r}")
        last_block = head if query.to_block is None else query.to_block
        return Scope(
            self._runtime.get_view(branch), query.from_block, last_block, [Kind[n] for n in query.source]
        )

    def _get_event_scope(self) -> Scope:
        """With `endpoint`, the events as its `log_faults` change them for every filter."""
        if self._query.endpoint is None:
            return self._get_scope()
        faults = find_faults(self._runtime.get_provider(self._get_endpoint_indexes()[0]), "logs")
        return replace(self._get_scope(), transform=partial(apply_faults, self._runtime.chain, faults))

    def _get_endpoint_indexes(self) -> list[int]:
        indexes = list(range(len(self._runtime.shared.limiters)))
        if self._query.endpoint is None:
            return _list_endpoints(self._runtime)
        if self._query.endpoint not in indexes:
            raise SimulatorError(f"Unknown endpoint {self._query.endpoint}: the chain has {len(indexes)}")
        return [self._query.endpoint]

    def _decode_body(self) -> dict[str, Any]:
        try:
            return msgspec.json.decode(self._body, type=dict[str, Any])
        except msgspec.DecodeError as error:
            raise SimulatorError(f"The request body must be a JSON object: {error}") from None

    async def get_status(self) -> dict[str, Any]:
        runtime, timeline = self._runtime, self._runtime.get_timeline()
        head = runtime.chain.find_existing_block(timeline.head)
        return {
            "chain": runtime.chain.name,
            "chain_id": runtime.chain.chain_id,
            "head_block": head,
            "head_hash": runtime.get_view(timeline.branch).format_block_hash(head),
            "finalized_block": runtime.chain.find_existing_block(timeline.finalized_block),
            "branch": timeline.branch,
            "paused": timeline.paused,
            "rpc_urls": format_rpc_urls(self._base_url, runtime),
            "reorg_count": len(timeline.reorgs),
        }

    async def get_truth(self) -> Any:
        scope, query = self._get_event_scope(), self._query
        digest, source_counts = await asyncio.to_thread(
            truth.compute_truth, scope, query.timestamps, query.indexes
        )
        return {
            "from_block": scope.first_block,
            "to_block": scope.last_block,
            "branch": scope.view.branch,
            "to_block_hash": scope.view.format_block_hash(
                scope.view.chain.find_existing_block(scope.last_block)
            ),
            "event_count": digest.count,
            "digest": digest.hex,
            "child_count": len(truth.find_children(scope)),
            "source_counts": source_counts,
        }

    async def get_events(self) -> Any:
        return {
            "events": await asyncio.to_thread(
                truth.list_events, self._get_event_scope(), self._query.raw, self._query.transactions
            )
        }

    async def get_swaps(self) -> Any:
        return {"totals": await asyncio.to_thread(list_swap_totals, self._get_scope(), self._query.address)}

    async def get_children(self) -> Any:
        return {"children": await asyncio.to_thread(truth.list_children, self._get_scope())}

    async def get_blocks(self) -> Any:
        scope = self._get_scope()
        view, numbers = scope.view, range(scope.first_block, scope.last_block + 1)
        if len(numbers) > MAX_LISTED_BLOCKS:
            raise SimulatorError(f"The range has {len(numbers):,} blocks; the limit is {MAX_LISTED_BLOCKS:,}")
        blocks = [
            {
                "number": number,
                "hash": view.format_block_hash(number),
                "parent_hash": view.format_parent_hash(number),
                "timestamp": view.compute_timestamp(number),
                "branch": view.get_branch(number),
            }
            for number in numbers
            if view.chain.has_block(number)
        ]
        return {"blocks": blocks}

    async def locate_hash(self) -> Any:
        position = None
        with suppress(ValueError):
            value = bytes.fromhex(self._query.hash.removeprefix("0x"))
            position = identify_hash(self._runtime.chain.seed, value[:32])
        if position is None:
            raise SimulatorError(f"hash {self._query.hash!r} is no block or transaction hash of this chain")
        branch, number, _ = position
        timeline = self._runtime.get_timeline()
        is_on_branch = self._runtime.get_view(timeline.branch).get_branch(number) == branch
        return {"number": number, "branch": branch, "canonical": is_on_branch and number <= timeline.head}

    async def get_reorgs(self) -> Any:
        descriptions = []
        for reorg in list(self._runtime.get_timeline().reorgs):
            descriptions.append(_describe_reorg(self._runtime, reorg))
            await asyncio.sleep(0)  # A long log must not delay this node's JSON-RPC responses.
        return {"reorgs": descriptions}

    async def get_floor(self) -> Any:
        if self._query.source:
            raise SimulatorError("source is not supported here: the floor is that of the whole config")
        provider = self._runtime.get_provider(self._get_endpoint_indexes()[0])
        floor = await asyncio.to_thread(compute_floor, self._get_scope(), provider)
        rate = provider.requests_per_second
        return asdict(floor) | {"seconds": rate and floor.calls / rate}

    async def get_counters(self) -> Any:
        values = self._runtime.shared.counters[:, self._get_endpoint_indexes()].sum(axis=(0, 1)).tolist()
        counters = dict(zip(COUNTER_INDEXES, values, strict=True))
        calls_by_method = {name: counters[name] for name in METHODS if counters[name]}
        refusals_by_reason = {name: counters[name] for name in DEFAULT_ERRORS if counters[name]}
        cpu_seconds = 0.0
        for pid in self._node_pids:
            with suppress(psutil.NoSuchProcess):
                cpu_seconds += sum(psutil.Process(pid).cpu_times()[:2])
        return {name: counters[name] for name in TOTALS} | {
            "calls": sum(calls_by_method.values()),
            "refused_calls": sum(refusals_by_reason.values()),
            "calls_by_method": calls_by_method,
            "refusals_by_reason": refusals_by_reason,
            "cpu_seconds": cpu_seconds,
        }

    async def reset_counters(self) -> Any:
        self._runtime.shared.counters.fill(0)
        self._runtime.shared.served_counts.fill(0)
        return await self.get_counters()

    async def get_served(self) -> Any:
        return await self._describe_served(self._runtime.shared.served_counts)

    async def reset_served(self) -> Any:
        """Counting takes long enough for more calls to be served, so it works on a copy."""
        counts = self._runtime.shared.served_counts.copy()
        self._runtime.shared.served_counts.fill(0)
        return await self._describe_served(counts)

    async def _describe_served(self, counts: NDArray[np.uint32]) -> Any:
        if self._query.source:
            raise SimulatorError("source is not supported here: served events are counted by block")
        if self._runtime.chain.settings.block_count > MAX_COUNTED_BLOCKS:
            raise SimulatorError(f"Served events are not counted above {MAX_COUNTED_BLOCKS:,} blocks")
        scope = self._get_scope()
        return {
            "events_served": int(counts[scope.first_block : scope.last_block + 1].sum()),
            "events_served_again": await asyncio.to_thread(truth.count_repeated_events, scope, counts),
        }

    async def apply_action(self) -> Any:
        action = convert_settings(self._decode_body(), Action, "action")
        timeline = self._runtime.get_timeline()
        if action.action == "reorg" and action.depth > timeline.head:
            raise SimulatorError(f"depth {action.depth} exceeds the head block {timeline.head}")
        if action.action == "restore" and not timeline.reorgs and not action.delay:
            raise SimulatorError("There is no branch to restore: the chain has had no reorg")
        action_time = self._runtime.add_action(action)
        status = await self.get_status()
        for reorg in self._runtime.get_timeline().reorgs:
            if reorg.time == action_time:
                status["reorg"] = _describe_reorg(self._runtime, reorg)
        return status

    async def update_provider(self) -> Any:
        changes, indexes = self._decode_body(), self._get_endpoint_indexes()
        with self._runtime.shared.edit_document() as document:
            for index in indexes:
                fields = msgspec.to_builtins(document.providers[index]) | changes
                document.providers[index] = convert_settings(fields, ProviderSettings, "provider setting")
            if "stalls" in changes:
                prefixes = tuple(f"{index} " for index in indexes)
                deadlines = document.stall_deadlines.items()
                document.stall_deadlines = {
                    key: time for key, time in deadlines if not key.startswith(prefixes)
                }
        if "quota_calls" in changes:
            for index in indexes:
                self._runtime.shared.limiters[index].reset_quota()
        return document.providers[indexes[0]]


_CHAIN_ROUTES = (
    ("GET", "", ChainControl.get_status),
    ("GET", "/truth", ChainControl.get_truth),
    ("GET", "/events", ChainControl.get_events),
    ("GET", "/swaps", ChainControl.get_swaps),
    ("GET", "/children", ChainControl.get_children),
    ("GET", "/blocks", ChainControl.get_blocks),
    ("GET", "/locate", ChainControl.locate_hash),
    ("GET", "/reorgs", ChainControl.get_reorgs),
    ("GET", "/floor", ChainControl.get_floor),
    ("GET", "/counters", ChainControl.get_counters),
    ("POST", "/counters/reset", ChainControl.reset_counters),
    ("POST", "/served/reset", ChainControl.reset_served),
    ("GET", "/served", ChainControl.get_served),
    ("POST", "/actions", ChainControl.apply_action),
    ("POST", "/provider", ChainControl.update_provider),
)


def build_control_routes(
    seed: int, runtimes: Mapping[str, ChainRuntime], node_pids: NDArray[np.int64]
) -> list[web.RouteDef]:
    async def create_control(request: web.Request, name: str) -> ChainControl:
        if name not in runtimes:
            raise SimulatorError(f"Unknown chain {name!r}. Chains: {', '.join(runtimes)}")
        fields = dict(request.query) | {"source": request.query.getall("source", [])}
        try:
            query = msgspec.convert(fields, Query, strict=False)
        except msgspec.ValidationError as error:
            raise SimulatorError(f"Invalid query parameter: {error}") from None
        base_url = str(request.url.origin())
        return ChainControl(runtimes[name], node_pids.tolist(), base_url, query, await request.read())

    def create_handler(method: Callable[[ChainControl], Awaitable[Any]]) -> Handler:
        async def handle(request: web.Request) -> web.StreamResponse:
            try:
                return _encode_response(
                    await method(await create_control(request, request.match_info["chain"]))
                )
            except SimulatorError as error:
                return _encode_response({"error": str(error)}, 400)

        return handle

    async def get_overview(request: web.Request) -> web.StreamResponse:
        base_url, pids = str(request.url.origin()), node_pids.tolist()
        chains = {
            name: await ChainControl(runtime, pids, base_url, Query(), b"").get_status()
            for name, runtime in runtimes.items()
        }
        genesis_time = next(iter(runtimes.values())).genesis_time
        return _encode_response(
            {"seed": seed, "genesis_time": genesis_time, "node_pids": pids, "chains": chains}
        )

    async def get_config(request: web.Request) -> web.StreamResponse:
        return web.Response(text=format_cluster_config(str(request.url.origin()), runtimes))

    return [
        web.get("/control", get_overview),
        web.get("/control/config", get_config),
        *(
            web.route(verb, "/control/{chain}" + path, create_handler(item))
            for verb, path, item in _CHAIN_ROUTES
        ),
    ]
