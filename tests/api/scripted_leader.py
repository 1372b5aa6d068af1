"""Plays the coordinator on real stores, so that a test decides what is committed and when."""

import asyncio
import contextlib
import hashlib
import secrets
import time
from collections import Counter
from pathlib import Path

import msgspec
import numpy as np
from eth_abi import encode

from chainfill.metastore import manifest as records
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.commit_log import CommitLog
from chainfill.metastore.election import acquire_leadership
from chainfill.metastore.manifest import BlockId, InlineBlob, ManifestEntry, RecordKind, RowCount
from chainfill.metastore.progress import PROGRESS_KEY, ChainProgress, Progress, VerificationProgress
from chainfill.model.abi import parse_signature
from chainfill.model.config import parse_config
from chainfill.model.matching import Children
from chainfill.rpc.endpoints.permits import CallCount, CallPurpose, EndpointLimits, EndpointStatus
from chainfill.storage import SegmentWriter
from tests.model.logs.builders import Log, build_batch, format_hex, stack_bytes

FACTORY, TOKEN, POOL_A, POOL_B, POOL_C = (bytes([value]) * 20 for value in (0xFA, 0x70, 0xAA, 0xBB, 0xCC))
WALLETS = [bytes([value]) * 20 for value in (0x11, 0x22, 0x33)]
CREATED = "PoolCreated(address indexed token, address pool, string name)"
SWAP = "Swap(address indexed sender, int256 amount)"
TRANSFER = "Transfer(address indexed from, address indexed to, uint256 value)"
CREATED_TOPIC, SWAP_TOPIC, TRANSFER_TOPIC = (
    parse_signature(text).topic0 for text in (CREATED, SWAP, TRANSFER)
)
GENESIS_TIME = 1_700_000_000
POOL_NAME = "<img src=x onerror=alert(1)>"

CONFIG_TEXT = f"""
[chains.test]
required_assurance = "fetched"
chain_id = 77
rpc_urls = ["http://127.0.0.1:1"]

[sources.Factory]
events = ["{CREATED}"]
chains.test = {{ addresses = ["0x{FACTORY.hex()}"] }}

[sources.Pool]
events = ["{SWAP}"]
factories = [{{ source = "Factory", event = "PoolCreated", parameter = "pool" }}]
"""
TOKEN_SOURCE_TEXT = f"""
[sources.Token]
events = ["{TRANSFER}"]
chains.test = {{ addresses = ["0x{TOKEN.hex()}"] }}
"""
FACTORY_BIT, POOL_BIT, TOKEN_BIT = 1, 2, 4
CREATIONS = {2: POOL_A, 10: POOL_B, 104: POOL_C}


def build_config(extra_text=""):
    return parse_config(CONFIG_TEXT + extra_text, Path())


def get_block_hash(number, branch):
    return hashlib.sha256(f"{number}/{branch}".encode()).digest()


def generate_block(number, branch, swaps_per_pool):
    """Return (log, source name, event name, args) for each event. Pool C exists only on branch 0."""
    contents = []
    pools = [pool for block, pool in CREATIONS.items() if block <= number and (pool != POOL_C or branch == 0)]
    if CREATIONS.get(number) in pools:
        pool = CREATIONS[number]
        data = encode(["address", "string"], [pool, POOL_NAME])
        arguments = {"token": format_hex(TOKEN), "pool": format_hex(pool), "name": POOL_NAME}
        contents.append(
            (FACTORY, CREATED_TOPIC, [TOKEN], data, FACTORY_BIT, "Factory", "PoolCreated", arguments)
        )
    wallet = WALLETS[number % len(WALLETS)]
    amount = (branch + 1) * 10**20 - number * 10**19
    for pool in pools * swaps_per_pool if number % 7 else []:
        data = amount.to_bytes(32, signed=True)
        arguments = {"sender": format_hex(wallet), "amount": str(amount)}
        contents.append((pool, SWAP_TOPIC, [wallet], data, POOL_BIT, "Pool", "Swap", arguments))
    arguments = {"from": format_hex(wallet), "to": format_hex(TOKEN), "value": str(number)}
    contents.append(
        (
            TOKEN,
            TRANSFER_TOPIC,
            [wallet, TOKEN],
            number.to_bytes(32),
            TOKEN_BIT,
            "Token",
            "Transfer",
            arguments,
        )
    )
    block_hash = get_block_hash(number, branch)
    return [
        (
            Log(
                block_number=number,
                transaction_index=index // 2,
                log_index=index,
                address=address,
                topics=(topic0, *(value.rjust(32, b"\0") for value in indexed)),
                data=data,
                block_hash=block_hash,
                transaction_hash=hashlib.sha256(block_hash + (index // 2).to_bytes(4)).digest(),
                block_timestamp=GENESIS_TIME + 2 * number,
                source_mask=mask,
            ),
            *labels,
        )
        for index, (address, topic0, indexed, data, mask, *labels) in enumerate(contents)
    ]


class ScriptedLeader:
    """Blocks 0 to 100 are finalized and are saved as objects. Later ones are inline."""

    FINALIZED_BLOCK = 100

    def __init__(self, store, blobs, config):
        self.definition = config.chains["test"].definition
        self.state = ChainState()
        self.branches = [0] * (self.FINALIZED_BLOCK + 1)
        """The branch of each canonical block."""
        self.swaps_per_pool = 1
        self.is_reporting = True
        self.store = store
        self._blobs = blobs
        self._log = CommitLog(store, self.definition.key)
        self._lock = asyncio.Lock()
        self._leadership = self._report_task = None

    async def start(self):
        self._leadership = await acquire_leadership(self.store, "node0", "")
        base = BlockId(self.FINALIZED_BLOCK, get_block_hash(self.FINALIZED_BLOCK, 0))
        await self.commit(
            records.ProposeDefinition(self.definition),
            records.SetObjectNamespace("scripted", 0.0),
            records.SetBase(base),
            records.SetFinalized(base.number),
        )
        self._report_task = asyncio.create_task(self._report_heads())

    async def stop(self):
        self._report_task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await self._report_task

    async def commit(self, *mutations):
        async with self._lock:
            sequence = self.state.sequence + 1
            await self._log.append(self._leadership, sequence, msgspec.msgpack.encode(mutations))
            self.state.apply(sequence, mutations)

    async def _report_heads(self):
        while True:
            if self.is_reporting:
                tip = self.state.tip.number
                await self.commit(records.ReportHead(len(self.branches) - 1, tip, self.state.sequence))
            await asyncio.sleep(0.05)

    def _generate_blocks(self, first_block, last_block):
        return [
            entry
            for number in range(first_block, last_block + 1)
            for entry in generate_block(number, self.branches[number], self.swaps_per_pool)
        ]

    def list_events(self, first_block=0, last_block=None, sources=("Factory", "Pool")):
        """Return the canonical events as the API should."""
        last_block = len(self.branches) - 1 if last_block is None else last_block
        return [
            {
                **{name: getattr(log, name) for name in ("block_number", "block_timestamp")},
                **{name: getattr(log, name) for name in ("transaction_index", "log_index")},
                **{
                    name: format_hex(getattr(log, name))
                    for name in ("block_hash", "transaction_hash", "address")
                },
                "source": source,
                "event": event,
                "args": arguments,
                "finalized": log.block_number <= self.state.finalized_block,
            }
            for log, source, event, arguments in self._generate_blocks(first_block, last_block)
            if source in sources
        ]

    async def _build_record(self, kind, first_block, last_block, fingerprints, logs, children=None):
        blob, is_inline = None, last_block > self.FINALIZED_BLOCK
        if logs and is_inline:
            blob = InlineBlob(build_batch(logs).to_bytes())
        elif logs:
            writer = SegmentWriter()
            writer.append(build_batch(logs))
            key = f"{self.definition.key}/0/{secrets.token_hex(8)}.parquet"
            blob = await self._blobs.put_segment(key, writer.finish())
        counts = Counter((log.block_number if is_inline else last_block, log.source_mask) for log in logs)
        record = ManifestEntry(
            id=secrets.token_hex(8),
            kind=kind,
            first_block=first_block,
            last_block=last_block,
            last_block_hash=get_block_hash(last_block, self.branches[last_block]),
            sources=fingerprints,
            logs=blob,
            children=InlineBlob(children.to_bytes()) if children else None,
            row_counts=tuple(RowCount(*key, count) for key, count in counts.items()),
            has_block_counts=is_inline,
            first_timestamp=logs[0].block_timestamp if logs else 0,
            last_timestamp=logs[-1].block_timestamp if logs else 0,
        )
        return records.AddRecord(record)

    async def _build_records(self, first_block, last_block, source_mask):
        sources = self.definition.sources
        logs = [
            log for log, *_ in self._generate_blocks(first_block, last_block) if log.source_mask & source_mask
        ]
        fingerprints = tuple(item.fingerprint * (source_mask >> bit & 1) for bit, item in enumerate(sources))
        mutations = [await self._build_record(RecordKind.EVENTS, first_block, last_block, fingerprints, logs)]
        if source_mask & POOL_BIT:
            creations = [
                Log(**{**vars(log), "source_mask": POOL_BIT}) for log in logs if log.address == FACTORY
            ]
            children = Children(
                stack_bytes([CREATIONS[log.block_number] for log in creations], 20),
                np.array([log.block_number for log in creations], np.int64),
                np.ones(len(creations), np.uint8),
            )
            fingerprints = ("", sources[1].fingerprint)
            mutations.append(
                await self._build_record(
                    RecordKind.CHILDREN, first_block, last_block, fingerprints, creations, children
                )
            )
        return mutations

    async def save_blocks(self, first_block, last_block, source_mask=FACTORY_BIT | POOL_BIT):
        await self.commit(*await self._build_records(first_block, last_block, source_mask))

    async def mine_blocks(self, count):
        first_block = len(self.branches)
        self.branches += [self.state.branch_epoch] * count
        numbers = range(first_block, first_block + count)
        hashes = tuple(get_block_hash(number, self.branches[number]) for number in numbers)
        mutations = await self._build_records(
            first_block, numbers[-1], (1 << len(self.definition.sources)) - 1
        )
        await self.commit(records.AppendBlocks(hashes), *mutations)

    async def reorganize(self, ancestor_block, length):
        """Reports are paused, so that none that was made for the old branch lands on the new one."""
        was_reporting, self.is_reporting = self.is_reporting, False
        ancestor_hash = get_block_hash(ancestor_block, self.branches[ancestor_block])
        await self.commit(records.Rollback(ancestor_block, ancestor_hash, "reorg", time.time()))
        del self.branches[ancestor_block + 1 :]
        if length:
            await self.mine_blocks(length)
        self.is_reporting = was_reporting

    async def propose_config(self, config):
        self.definition = config.chains["test"].definition
        await self.commit(records.ProposeDefinition(self.definition))

    async def publish_progress(self, endpoint_error=None, verification_warning=None):
        endpoint = EndpointStatus(
            "rpc.example", not endpoint_error, endpoint_error, 250.0, 1200, 3, 1, 0, 110, EndpointLimits(2000)
        )
        endpoint.calls = [
            CallCount("eth_getLogs", CallPurpose.BACKFILL, 700, 700),
            CallCount("eth_getLogs", CallPurpose.RECHECK, 400, 400),
            CallCount("eth_getBlockReceipts", CallPurpose.RECHECK, 100, 833.3),
        ]
        verification = VerificationProgress(warning=verification_warning)
        chain = ChainProgress(
            [(30, 44)], 1, 1234.0, 125.0, [msgspec.to_builtins(endpoint)], verification=verification
        )
        progress = Progress("node0", 1, time.time(), {"node0": 2}, {"test": chain})
        await self.store.transact({}, {PROGRESS_KEY: msgspec.msgpack.encode(progress)})
