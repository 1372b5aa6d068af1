"""The ground truth of a scenario: a chain's description, and its blocks."""

import random
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Collection
from dataclasses import dataclass, field, replace
from functools import cache

from eth_hash.auto import keccak

from tests.scenarios.commitments import compute_bloom, compute_receipts_root, format_bloom

POLYGON_CHAIN_ID = 137
"""The indexer knows that this chain has system logs."""
ZERO_HASH = "0x" + "00" * 32
TRANSACTION_GAS = 50_000
EVENT, CREATION_EVENT = "Ping(uint256 id)", "Created(address child)"
TOPIC, CREATION_TOPIC = (f"0x{keccak(text).hex()}" for text in (b"Ping(uint256)", b"Created(address)"))
OWN, SECOND, FACTORY, CHILD = (f"0x{byte * 20}" for byte in ("e1", "e2", "e3", "e4"))
OTHER_CONTRACT_COUNT = 6


@dataclass(frozen=True)
class Scattered:
    """One log in `spacing` blocks on average."""

    spacing: float
    first_block: int = 1
    last_block: int | None = None


Blocks = Scattered | Collection[int]
"""A number that occurs several times stands for that many logs."""


@dataclass(frozen=True)
class Chain:
    last_block: int = 6_000
    own: Blocks = Scattered(7)
    """The events of the declared contract."""
    other: Blocks = Scattered(3)
    """The logs of undeclared contracts, each with an event of its own."""
    second: Blocks = ()
    """The events of another declared contract."""
    child: Blocks = ()
    """The first is the factory's log that creates a child, and the others are that child's events."""
    anonymous: Blocks = ()
    """Logs of the declared contract without topics, which are no events."""
    logless: Blocks = ()
    """Successful transactions without logs, at the end of their blocks."""
    failed: Blocks = ()
    """Listed transactions that have no receipt and no log."""
    failed_bloom: tuple[str, ...] = (OWN, TOPIC)
    """What each of those adds to its block's bloom."""
    system: Blocks = ()
    """Events outside the transactions, the receipts, the bloom and the root."""
    filter_value_count: int = 0
    """If it is not 0, `id` is indexed, and the sources keep the values from 1 through this one."""
    excluded: Blocks = ()
    """Logs of the declared contract with other values of `id`."""
    skipped: Collection[int] = ()
    """Numbers without a block."""
    first_block: int = 0
    has_shared_transactions: bool = False
    """Whether all logs of a block are in one transaction. Otherwise each has its own."""
    has_state_roots: bool = True
    """Whether only transactions change `stateRoot`. Otherwise every block does."""
    has_fresh_senders: bool = False
    """Whether every nonce is 0."""
    has_other_topics: bool = True
    """Otherwise undeclared contracts emit the declared event."""
    finality_depth: int = 8
    block_seconds: float = 2.0
    chain_id: int = 424_242


@dataclass(frozen=True, slots=True)
class Log:
    block: int
    row: int
    """Its position among all logs of the chain."""
    index: int
    transaction_index: int
    address: str
    topics: tuple[str, ...]
    is_system: bool
    changes: dict = field(default_factory=dict, hash=False)
    """Fields that a fault has replaced."""

    @property
    def transaction_hash(self):
        return format_transaction_hash(self.block, self.transaction_index)

    def change(self, **fields):
        return replace(self, changes=self.changes | fields)


@cache
def format_hash(kind, number):
    """Return a hash that looks random, and ends with `number`."""
    return f"0x{pow(number + 2, 65_537 + 2 * kind, 2**192 - 237):048x}{number:016x}"


def format_block_hash(number):
    return format_hash(0, number)


def format_transaction_hash(block_number, index):
    return format_hash(1, block_number << 24 | index)


def parse_hash(text):
    return int(text[-16:], 16)


def compute_log_bloom(logs):
    return compute_bloom(value for log in logs for value in (log.address, *log.topics))


class ChainData:
    """Without `has_root`, each `receiptsRoot` is an arbitrary hash."""

    def __init__(self, chain, has_root, seed, genesis_time):
        self.chain, self._has_root, self._genesis_time = chain, has_root, genesis_time
        self._random = random.Random(seed)
        self.logs, self._logs_by_block = [], defaultdict(list)
        self._logless, self._failed = (set(self._list_blocks(item)) for item in (chain.logless, chain.failed))
        for number, contents in sorted(self._draw_contents().items()):
            for index, (address, topics, is_system) in enumerate(contents):
                transaction_index = int(is_system) if chain.has_shared_transactions else index
                if is_system:  # It follows the listed transactions, and has a hash of its own.
                    transaction_index += (number in self._logless) + (number in self._failed)
                log = Log(number, len(self.logs), index, transaction_index, address, topics, is_system)
                self.logs.append(log)
                self._logs_by_block[number].append(log)
        self._log_blocks = [log.block for log in self.logs]
        self._busy_blocks = sorted({*self._log_blocks, *self._logless, *self._failed})
        self.events = [
            (
                log.block,
                log.transaction_hash,
                CHILD
                if log.address == FACTORY
                else str(int(log.topics[1], 16) if log.topics[1:] else log.row),
                (log.transaction_index, log.index),
            )
            for log in self.logs
            if log.address in (OWN, SECOND, FACTORY, CHILD)
            and log.topics
            and all(int(topic, 16) <= chain.filter_value_count for topic in log.topics[1:])
        ]
        self.format_header = cache(self.format_header)

    def _list_blocks(self, blocks):
        if isinstance(blocks, Scattered):
            numbers = range(blocks.first_block, (blocks.last_block or self.chain.last_block) + 1)
            blocks = self._random.choices(numbers, k=int(len(numbers) / blocks.spacing))
        return sorted(number for number in blocks if self.has_block(number))

    def _draw_contents(self):
        chain, contents = self.chain, defaultdict(list)
        child_blocks = self._list_blocks(chain.child)
        for blocks, address, topics in (
            (chain.own, OWN, (TOPIC,)),
            (chain.second, SECOND, (TOPIC,)),
            (chain.anonymous, OWN, ()),
            (child_blocks[:1], FACTORY, (CREATION_TOPIC,)),
            (child_blocks[1:], CHILD, (TOPIC,)),
        ):
            for number in self._list_blocks(blocks):
                contents[number].append((address, topics, False))
        for number in self._list_blocks(chain.other):
            contract = 1 + min(int(self._random.expovariate(0.7)), OTHER_CONTRACT_COUNT)
            topic = format_hash(2, contract) if chain.has_other_topics else TOPIC
            logs = contents[number]
            index = len(logs) if chain.has_shared_transactions else self._random.randint(0, len(logs))
            logs.insert(index, (f"0x{contract:02x}{'d0' * 19}", (topic,), False))
        for number in self._list_blocks(chain.system):
            contents[number].append((OWN, (TOPIC,), True))
        if chain.filter_value_count:
            self._add_arguments(contents)
        return contents

    def _add_arguments(self, contents):
        value_count = self.chain.filter_value_count
        for logs in contents.values():
            for index, (address, topics, is_system) in enumerate(logs):
                if topics and address != FACTORY:
                    logs[index] = (
                        address,
                        (*topics, f"0x{self._random.randint(1, value_count):064x}"),
                        is_system,
                    )
        for number in self._list_blocks(self.chain.excluded):
            value = value_count + self._random.randint(1, 20)
            contents[number].insert(0, (OWN, (TOPIC, f"0x{value:064x}"), False))

    def has_block(self, number):
        return self.chain.first_block <= number <= self.chain.last_block and number not in self.chain.skipped

    def list_logs(self, blocks):
        return self.logs[
            bisect_left(self._log_blocks, blocks.start) : bisect_left(self._log_blocks, blocks.stop)
        ]

    def list_transaction_logs(self, number):
        return [log for log in self._logs_by_block.get(number, ()) if not log.is_system]

    def count_receipts(self, number):
        logs = self.list_transaction_logs(number)
        return (logs[-1].transaction_index + 1 if logs else 0) + (number in self._logless)

    def get_timestamp(self, number):
        return int(self._genesis_time + number * self.chain.block_seconds)

    def format_log(self, log):
        return {
            "address": log.address,
            "topics": log.topics,
            "data": f"0x{int(CHILD, 16) if log.address == FACTORY else log.row:064x}",
            "blockNumber": hex(log.block),
            "blockHash": format_block_hash(log.block),
            "blockTimestamp": hex(self.get_timestamp(log.block)),
            "transactionHash": log.transaction_hash,
            "transactionIndex": hex(log.transaction_index),
            "logIndex": hex(log.index),
            "removed": False,
        } | log.changes

    def format_receipt(self, number, index, logs):
        return {
            "type": hex(index % 3),
            "status": "0x1",
            "blockNumber": hex(number),
            "blockHash": format_block_hash(number),
            "transactionHash": format_transaction_hash(number, index),
            "transactionIndex": hex(index),
            "gasUsed": hex(TRANSACTION_GAS),
            "cumulativeGasUsed": hex(TRANSACTION_GAS * (index + 1)),
            "logsBloom": format_bloom(compute_log_bloom(logs)),
            "logs": list(map(self.format_log, logs)),
        }

    def format_receipts(self, number, logs, indexes):
        """Return the receipts of the transactions `indexes`, if the block had only `logs`."""
        groups = defaultdict(list)
        for log in logs:
            groups[log.transaction_index].append(log)
        return [self.format_receipt(number, index, groups[index]) for index in indexes]

    def format_transaction(self, transaction_hash):
        number, index = divmod(parse_hash(transaction_hash), 1 << 24)
        is_fresh = self.chain.has_fresh_senders
        sender = transaction_hash[:42] if is_fresh or index else f"0x{'ab' * 20}"
        nonce = 0 if is_fresh or index else bisect_left(self._busy_blocks, number)
        return {"hash": transaction_hash, "from": sender, "nonce": hex(nonce), "type": hex(index % 3)}

    def format_header(self, number):
        logs, receipt_count = self.list_transaction_logs(number), self.count_receipts(number)
        has_failure = number in self._failed
        bloom = compute_log_bloom(logs) | compute_bloom(self.chain.failed_bloom if has_failure else ())
        parent = next(
            (n for n in range(number - 1, self.chain.first_block - 1, -1) if self.has_block(n)), None
        )
        state = bisect_right(self._busy_blocks, number) if self.chain.has_state_roots else number
        if self._has_root:
            root = compute_receipts_root(self.format_receipts(number, logs, range(receipt_count)))
        else:
            root = format_hash(3, number)
        return {
            "number": hex(number),
            "hash": format_block_hash(number),
            "parentHash": ZERO_HASH if parent is None else format_block_hash(parent),
            "timestamp": hex(self.get_timestamp(number)),
            "gasUsed": hex(TRANSACTION_GAS * receipt_count),
            "logsBloom": format_bloom(bloom),
            "receiptsRoot": root,
            "stateRoot": format_hash(4, state),
            "transactions": [
                format_transaction_hash(number, index) for index in range(receipt_count + has_failure)
            ],
        }
