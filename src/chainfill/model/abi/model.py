"""Event declarations. They are part of the stored chain definition."""

from msgspec import Struct

ArgumentFilter = tuple[tuple[bytes, ...], ...]
"""The accepted values of each topic after the first. An empty list accepts any, and is never the last."""


class Parameter(Struct, frozen=True, cache_hash=True, omit_defaults=True):
    name: str
    """`argN` for an unnamed parameter at position N."""
    type: str
    """Canonical ABI type, such as `uint256` or `tuple[]`."""
    indexed: bool = False
    components: tuple["Parameter", ...] = ()


class Event(Struct, frozen=True, cache_hash=True, omit_defaults=True):
    name: str
    signature: str
    """Canonical form, such as `Sync(uint112,uint112)`."""
    topic0: bytes
    """Keccak-256 of `signature`. An anonymous event does not emit it."""
    parameters: tuple[Parameter, ...]
    anonymous: bool = False
    argument_filter: ArgumentFilter = ()
    """From the source's `filter`. All events of a source with this `topic0` have the same one."""

    @property
    def topic_count(self) -> int:
        return sum(parameter.indexed for parameter in self.parameters) + (not self.anonymous)

    @property
    def layout(self) -> tuple[str, tuple[bool, ...], bool]:
        """All that decides how a log encodes the event. It has no parameter name."""
        return self.signature, tuple(parameter.indexed for parameter in self.parameters), self.anonymous
