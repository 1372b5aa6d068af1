"""Digests of what decides which logs match. Records name them, so a new encoding discards all progress."""

from collections import defaultdict
from collections.abc import Iterable
from hashlib import sha256

import msgspec

from chainfill.model.abi.model import Event
from chainfill.model.assurance import AssuranceName
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition, FactoryRule, Source

MATCHING_VERSION = 1
"""Raise it if a rule comes to match other logs than before."""

EventKey = tuple[bytes, int]
"""The first topic and the topic count, without the one that matching ignores.
The position and the value of each topic that the event's `argument_filter` accepts follow the first topic."""
RuleKey = tuple[str, tuple[str, tuple[bool, ...], bool], tuple[int, ...]]
"""The parent's `contract_digest`, the creation event's layout, and the path of the child's address.
A digest of the event's `argument_filter`, if it has one, follows the signature in the layout."""
_TOPIC_SIZE = 32


class MatchRule(msgspec.Struct, frozen=True):
    """The logs that a source matches, in a form that has no name and no index."""

    chain_id: int
    addresses: frozenset[bytes]
    matches_any_address: bool
    factories: frozenset[RuleKey]
    events: frozenset[EventKey]
    start_block: int
    block_timestamps: bool
    end_block: int = MAX_BLOCK
    child_start_block: int = 0
    """See `Source.child_start_block`."""

    @property
    def contract_digest(self) -> str:
        """Omits the events, so that adding one to a factory leaves its children's fingerprints alone."""
        blocks: object = self.start_block
        if self.child_start_block:
            blocks = self.start_block, self.end_block, self.child_start_block
        elif self.end_block != MAX_BLOCK:
            blocks = self.start_block, self.end_block
        return _compute_digest(
            self.chain_id, sorted(self.addresses), self.matches_any_address, blocks, sorted(self.factories)
        )

    @property
    def fingerprint(self) -> str:
        digest = _compute_digest(self.contract_digest, sorted(self.events), self.block_timestamps)
        return _compute_digest(digest, MATCHING_VERSION)


def get_event_key(event: Event, matches_any_address: bool) -> EventKey:
    topic_count = event.topic_count if event.anonymous or matches_any_address else -1
    lists = enumerate(event.argument_filter, 1)
    conditions = b"".join(bytes([position]) + value for position, values in lists for value in values)
    return b"" if event.anonymous else event.topic0 + conditions, topic_count


def get_rule_key(parent_digest: str, rule: FactoryRule) -> RuleKey:
    signature, indexed, anonymous = rule.event.layout
    if rule.event.argument_filter:
        signature += f" {_compute_digest(rule.event.argument_filter)}"
    return parent_digest, (signature, indexed, anonymous), rule.path


def contains_event(key: EventKey, other: EventKey) -> bool:
    """Tell whether `key` selects every log that `other` does."""
    if (key[0][:_TOPIC_SIZE], key[1]) != (other[0][:_TOPIC_SIZE], other[1]):
        return False
    lists = _read_conditions(other)
    return all(
        position in lists and lists[position] <= values for position, values in _read_conditions(key).items()
    )


def remove_argument_filters(rule: MatchRule) -> MatchRule:
    return msgspec.structs.replace(
        rule,
        events=frozenset((topic[:_TOPIC_SIZE], count) for topic, count in rule.events),
        factories=frozenset(
            (digest, (layout[0].partition(" ")[0], *layout[1:]), path)
            for digest, layout, path in rule.factories
        ),
    )


def _read_conditions(key: EventKey) -> dict[int, set[bytes]]:
    lists, data = defaultdict[int, set[bytes]](set), key[0]
    for start in range(_TOPIC_SIZE, len(data), 1 + _TOPIC_SIZE):
        lists[data[start]].add(data[start + 1 : start + 1 + _TOPIC_SIZE])
    return lists


def build_match_rule(
    source: Source, factories: Iterable[RuleKey], chain_id: int, block_timestamps: bool
) -> MatchRule:
    return MatchRule(
        chain_id,
        frozenset(source.addresses),
        source.matches_any_address,
        frozenset(factories),
        frozenset(get_event_key(event, source.matches_any_address) for event in source.events),
        source.start_block,
        block_timestamps,
        source.end_block,
        source.child_start_block,
    )


def add_version(definition: ChainDefinition) -> ChainDefinition:
    return msgspec.structs.replace(definition, version=_compute_digest(definition))


def replace_assurance(
    definition: ChainDefinition, name: AssuranceName | msgspec.UnsetType
) -> ChainDefinition:
    """Return `definition` undivided, with `required_assurance` set to `name`, and with its new version."""
    sources = tuple(msgspec.structs.replace(source, part_indexes=()) for source in definition.sources)
    return add_version(
        msgspec.structs.replace(
            definition, version="", sources=sources, divided=None, required_assurance=name
        )
    )


def _compute_digest(*values: object) -> str:
    return sha256(msgspec.json.encode(values)).hexdigest()[:16]
