"""The simulated contracts and their events, with the signatures of Uniswap V2, V3 and Aave V3."""

from dataclasses import dataclass
from enum import IntEnum
from functools import cached_property

import numpy as np
from eth_hash.auto import keccak


class Value(IntEnum):
    """How the generator fills a 32-byte word."""

    WALLET = 0
    ROUTER = 1
    TOKEN = 2
    CHILD = 3
    AMOUNT = 4
    AMOUNT_IF_BUY = 5
    AMOUNT_IF_SELL = 6
    SIGNED_AMOUNT = 7
    PRICE = 8
    TICK = 9
    FEE = 10
    FLAG = 11
    SERIAL = 12
    HASH = 13


class Kind(IntEnum):
    """A contract type. Each one but the tokens is a source in the written config, under its name here."""

    V2Factory = 0
    V2Pair = 1
    V3Factory = 2
    V3Pool = 3
    LendingRegistry = 4
    LendingProvider = 5
    LendingPool = 6
    Token = 7
    WrappedToken = 8


@dataclass(frozen=True)
class Parameter:
    type: str
    name: str
    indexed: bool
    value: Value


@dataclass(frozen=True)
class EventShape:
    kind: Kind
    name: str
    parameters: tuple[Parameter, ...]

    @cached_property
    def topic(self) -> bytes:
        return keccak(f"{self.name}({','.join(item.type for item in self.parameters)})".encode())

    @cached_property
    def topic_parameters(self) -> tuple[Parameter, ...]:
        return tuple(item for item in self.parameters if item.indexed)

    @cached_property
    def data_parameters(self) -> tuple[Parameter, ...]:
        return tuple(item for item in self.parameters if not item.indexed)

    def format_signature(self) -> str:
        parameters = (
            f"{item.type}{' indexed' if item.indexed else ''} {item.name}".removesuffix(f" arg{position}")
            for position, item in enumerate(self.parameters)
        )
        return f"event {self.name}({', '.join(parameters)})"


def _define_event(kind: Kind, name: str, parameters: str) -> EventShape:
    """Each parameter is `type [indexed] name VALUE`. A name `argN` stands for an unnamed one."""
    fields = [parameter.split() for parameter in parameters.split(",")]
    return EventShape(
        kind, name, tuple(Parameter(item[0], item[-2], "indexed" in item, Value[item[-1]]) for item in fields)
    )


_SHAPES = (
    (
        Kind.V2Factory,
        "PairCreated",
        "address indexed token0 TOKEN, address indexed token1 TOKEN, address pair CHILD, uint256 arg3 SERIAL",
    ),
    (
        Kind.V2Pair,
        "Swap",
        "address indexed sender ROUTER, uint256 amount0In AMOUNT_IF_SELL, uint256 amount1In AMOUNT_IF_BUY,"
        "uint256 amount0Out AMOUNT_IF_BUY, uint256 amount1Out AMOUNT_IF_SELL, address indexed to WALLET",
    ),
    (Kind.V2Pair, "Sync", "uint112 reserve0 AMOUNT, uint112 reserve1 AMOUNT"),
    (Kind.V2Pair, "Mint", "address indexed sender ROUTER, uint256 amount0 AMOUNT, uint256 amount1 AMOUNT"),
    (
        Kind.V2Pair,
        "Burn",
        "address indexed sender ROUTER, uint256 amount0 AMOUNT, uint256 amount1 AMOUNT,"
        "address indexed to WALLET",
    ),
    (
        Kind.V3Factory,
        "PoolCreated",
        "address indexed token0 TOKEN, address indexed token1 TOKEN, uint24 indexed fee FEE,"
        "int24 tickSpacing FEE, address pool CHILD",
    ),
    (Kind.V3Pool, "Initialize", "uint160 sqrtPriceX96 PRICE, int24 tick TICK"),
    (
        Kind.V3Pool,
        "Swap",
        "address indexed sender ROUTER, address indexed recipient WALLET, int256 amount0 SIGNED_AMOUNT,"
        "int256 amount1 SIGNED_AMOUNT, uint160 sqrtPriceX96 PRICE, uint128 liquidity AMOUNT, int24 tick TICK",
    ),
    (
        Kind.V3Pool,
        "Mint",
        "address sender ROUTER, address indexed owner WALLET, int24 indexed tickLower TICK,"
        "int24 indexed tickUpper TICK, uint128 amount AMOUNT, uint256 amount0 AMOUNT, uint256 amount1 AMOUNT",
    ),
    (
        Kind.V3Pool,
        "Burn",
        "address indexed owner WALLET, int24 indexed tickLower TICK, int24 indexed tickUpper TICK,"
        "uint128 amount AMOUNT, uint256 amount0 AMOUNT, uint256 amount1 AMOUNT",
    ),
    (
        Kind.LendingRegistry,
        "AddressesProviderRegistered",
        "address indexed addressesProvider CHILD, uint256 indexed id SERIAL",
    ),
    (
        Kind.LendingProvider,
        "ProxyCreated",
        "bytes32 indexed id HASH, address indexed proxyAddress CHILD,"
        "address indexed implementationAddress ROUTER",
    ),
    (
        Kind.LendingPool,
        "Supply",
        "address indexed reserve TOKEN, address user WALLET, address indexed onBehalfOf WALLET,"
        "uint256 amount AMOUNT, uint16 indexed referralCode FLAG",
    ),
    (
        Kind.LendingPool,
        "Withdraw",
        "address indexed reserve TOKEN, address indexed user WALLET, address indexed to WALLET,"
        "uint256 amount AMOUNT",
    ),
    (
        Kind.LendingPool,
        "Borrow",
        "address indexed reserve TOKEN, address user WALLET, address indexed onBehalfOf WALLET,"
        "uint256 amount AMOUNT, uint8 interestRateMode FLAG, uint256 borrowRate AMOUNT,"
        "uint16 indexed referralCode FLAG",
    ),
    (
        Kind.LendingPool,
        "Repay",
        "address indexed reserve TOKEN, address indexed user WALLET, address indexed repayer WALLET,"
        "uint256 amount AMOUNT, bool useATokens FLAG",
    ),
    (Kind.Token, "Transfer", "address indexed from ROUTER, address indexed to WALLET, uint256 value AMOUNT"),
    (
        Kind.WrappedToken,
        "Approval",
        "address indexed owner WALLET, address indexed spender ROUTER, uint256 value AMOUNT",
    ),
    (Kind.WrappedToken, "Deposit", "address indexed to ROUTER, uint256 value AMOUNT"),
    (Kind.WrappedToken, "Withdrawal", "address indexed from ROUTER, uint256 value AMOUNT"),
)

EVENTS = tuple(_define_event(*shape) for shape in _SHAPES)
EVENT_INDEXES = {(event.kind, event.name): index for index, event in enumerate(EVENTS)}
TRANSFER = EVENT_INDEXES[Kind.Token, "Transfer"]
"""No source declares this event or those after it. Pools emit it too."""

FACTORY_RULES = {
    Kind.V2Pair: (Kind.V2Factory, "PairCreated", "pair"),
    Kind.V3Pool: (Kind.V3Factory, "PoolCreated", "pool"),
    Kind.LendingProvider: (Kind.LendingRegistry, "AddressesProviderRegistered", "addressesProvider"),
    Kind.LendingPool: (Kind.LendingProvider, "ProxyCreated", "proxyAddress"),
}
"""A child's kind -> its parent's kind, the creation event and the parameter with its address."""

ALL_EVENTS_MASK = (1 << len(EVENTS)) - 1
DECLARED_EVENTS_MASK = (1 << TRANSFER) - 1
CREATION_EVENTS_MASK = sum(1 << EVENT_INDEXES[kind, name] for kind, name, _ in FACTORY_RULES.values())

_OPERATIONS = {
    Kind.V2Pair: ["Sync Swap"] * 12 + ["Sync Mint"] * 2 + ["Sync Burn", "Transfer"],
    Kind.V3Pool: ["Swap"] * 13 + ["Mint"] * 2 + ["Burn"],
    Kind.LendingPool: ["Supply"] * 6 + ["Withdraw"] * 4 + ["Borrow"] * 3 + ["Repay"] * 3,
    Kind.WrappedToken: ["Transfer"] * 8 + ["Approval"] * 5 + ["Deposit"] * 2 + ["Withdrawal"],
}
_EVENTS_AROUND_CREATION = {
    Kind.V2Pair: ("Sync", "Mint"),
    Kind.V3Pool: ("Initialize", "Mint"),
    Kind.LendingProvider: ("Transfer", "Transfer"),
    Kind.LendingPool: ("Supply", "Borrow"),
}


def _get_event_index(kind: Kind, name: str) -> int:
    return TRANSFER if name == "Transfer" else EVENT_INDEXES[kind, name]


OPERATION_EVENTS = np.full((len(Kind), 16, 2), -1, np.int8)
"""By kind and a random 4-bit number: the one or two events of an operation."""
for _kind in Kind:
    for _index, _names in enumerate(_OPERATIONS.get(_kind, ["Transfer"] * 16)):
        for _position, _name in enumerate(_names.split()):
            OPERATION_EVENTS[_kind, _index, _position] = _get_event_index(_kind, _name)

OPERATION_SIZES = np.count_nonzero(OPERATION_EVENTS >= 0, axis=2)

CREATION_EVENTS = np.zeros((len(Kind), 3), np.int8)
"""By the child's kind: its event before the creation event, that event, and its event after."""
for _kind, (_before, _after) in _EVENTS_AROUND_CREATION.items():
    CREATION_EVENTS[_kind] = (
        _get_event_index(_kind, _before),
        EVENT_INDEXES[FACTORY_RULES[_kind][:2]],
        _get_event_index(_kind, _after),
    )

EVENT_KINDS = np.array([event.kind for event in EVENTS], np.int64)
EVENT_TOPICS = np.array([np.frombuffer(event.topic, ">i8") for event in EVENTS], np.int64)
EVENT_SIZES = np.array([(len(event.topic_parameters), len(event.data_parameters)) for event in EVENTS])
EVENT_VALUES = np.zeros((len(EVENTS), 8), np.int64)
"""By event: the `Value` of each indexed parameter, then of each data word."""
for _index, _event in enumerate(EVENTS):
    _values = [item.value for item in _event.topic_parameters + _event.data_parameters]
    EVENT_VALUES[_index, : len(_values)] = _values
