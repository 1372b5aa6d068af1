"""Parses JSON-RPC parameters, and evaluates `eth_getLogs` filters."""

import re
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Annotated, Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from chainfill.simulator.catalog import ALL_EVENTS_MASK, CREATION_EVENTS_MASK, EVENTS
from chainfill.simulator.chain import BranchView, Chain, Selection, build_contract_mask
from chainfill.simulator.columns import compute_columns, identify_addresses
from chainfill.simulator.dialects import RefusalError
from chainfill.simulator.generator import BLOCK, FACTORY_COUNT, Rows

QUANTITY_PATTERN = re.compile("0x(0|[1-9a-fA-F][0-9a-fA-F]{0,14})")

_EVENT_MASKS: dict[bytes, int] = {}
for _index, _event in enumerate(EVENTS):
    _EVENT_MASKS[_event.topic] = _EVENT_MASKS.get(_event.topic, 0) | 1 << _index


class FilterParameters(msgspec.Struct, rename="camel"):
    from_block: str | None = None
    to_block: str | None = None
    block_hash: str | None = None
    address: str | list[str] | None = None
    topics: Annotated[list[str | list[str | None] | None], msgspec.Meta(max_length=4)] | None = None

    def get_addresses(self) -> list[str]:
        return [self.address] if isinstance(self.address, str) else self.address or []

    def count_topics(self) -> int:
        """The number of values in the position that has the most."""
        return max(
            (len(item) if isinstance(item, list) else 1 for item in self.topics or [] if item), default=0
        )


def parse_quantity(text: Any) -> int:
    if not isinstance(text, str) or not QUANTITY_PATTERN.fullmatch(text):
        raise RefusalError(
            "invalid_params", detail="expected a block tag or a hex number without leading zeros"
        )
    return int(text, 16)


def parse_hex_values(texts: list[str], size: int) -> bytes:
    """The concatenated bytes of `texts`, each of which is 0x and `size` bytes."""
    joined = "".join(texts)
    try:
        value = bytes.fromhex(joined.replace("0x", ""))
    except ValueError:
        value = b""
    width = 2 + 2 * size
    if len(value) != size * len(texts) or set(map(len, texts)) - {width} or set(joined[1::width]) - {"x"}:
        raise RefusalError("invalid_params", detail=f"expected a hex string of {size} bytes with a 0x prefix")
    return value


def _parse_topic_position(position: str | list[str | None] | None) -> list[bytes] | None:
    """None matches anything, as do an empty list and a list with a null."""
    texts = position if isinstance(position, list) else [position]
    if not texts or None in texts:
        return None
    return [parse_hex_values([str(text)], 32) for text in texts]


def identify_accounts(chain: Chain, addresses: list[str]) -> NDArray[np.int64]:
    words = np.zeros((len(addresses), 32), np.uint8)
    words[:, 12:] = np.frombuffer(parse_hex_values(addresses, 20), np.uint8).reshape(-1, 20)
    return identify_addresses(chain.seed, words.view(">i8").astype(np.int64))


def _match_arguments(chain: Chain, argument_topics: list[list[bytes] | None], rows: Rows) -> Rows:
    """`argument_topics` has the accepted values of each position after the first."""
    logs = compute_columns(chain.seed, rows)
    matches = logs.topic_count > len(argument_topics)
    for position, values in enumerate(argument_topics, 1):
        if values is not None:
            matches &= np.isin(logs.topics.view("V32")[:, position, 0], np.array(values, "V32"))
    return rows[matches]


@dataclass(frozen=True)
class LogFilter:
    selection: Selection
    transforms: tuple[Callable[[Rows], Rows], ...]
    """Applied in turn to the rows of `selection`, before they count against a limit."""

    def select_rows(
        self, view: BranchView, first_block: int, last_block: int, limit: int
    ) -> tuple[Rows, int]:
        """Like `BranchView.generate_blocks`."""
        if not self.transforms:
            return view.generate_blocks(first_block, last_block, self.selection, limit)
        parts = [view.generate_blocks(1, 0, self.selection, 0)[0]]
        for rows in view.iterate_rows(first_block, last_block, self.selection):
            for transform in self.transforms:
                rows = transform(rows)
            parts.append(rows)
            if sum(map(len, parts)) > limit:
                rows = np.concatenate(parts)
                next_block = int(rows[limit, BLOCK])
                return rows[rows[:, BLOCK] < next_block], next_block
        return np.concatenate(parts), last_block + 1


def build_filter(chain: Chain, parameters: FilterParameters) -> LogFilter:
    positions = [_parse_topic_position(position) for position in parameters.topics or [None]]
    event_mask = ALL_EVENTS_MASK
    if positions[0] is not None:
        event_mask = sum({_EVENT_MASKS.get(topic, 0) for topic in positions[0]})
    contract_mask = chain.everything.contract_mask
    creations_only = not event_mask & ~CREATION_EVENTS_MASK
    if addresses := parameters.get_addresses():
        accounts = identify_accounts(chain, addresses)
        contracts = accounts[(accounts >= 0) & (accounts < len(chain.tables.kinds))]
        contract_mask = build_contract_mask(contracts)
        creations_only |= bool((contracts < FACTORY_COUNT).all())
    transforms = (partial(_match_arguments, chain, positions[1:]),) if positions[1:] else ()
    return LogFilter(Selection(contract_mask, event_mask, creations_only), transforms)
