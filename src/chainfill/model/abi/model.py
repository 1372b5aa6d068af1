"""Event declarations. They are part of the stored chain definition."""

from msgspec import Struct


class Parameter(Struct, frozen=True, omit_defaults=True):
    name: str
    """`argN` for an unnamed parameter at position N."""
    type: str
    """Canonical ABI type, such as `uint256` or `tuple[]`."""
    indexed: bool = False
    components: tuple["Parameter", ...] = ()


class Event(Struct, frozen=True, omit_defaults=True):
    name: str
    signature: str
    """Canonical form, such as `Sync(uint112,uint112)`."""
    topic0: bytes
    """Keccak-256 of `signature`. An anonymous event does not emit it."""
    parameters: tuple[Parameter, ...]
    anonymous: bool = False

    @property
    def topic_count(self) -> int:
        return sum(parameter.indexed for parameter in self.parameters) + (not self.anonymous)

    @property
    def layout(self) -> tuple[str, tuple[bool, ...], bool]:
        """All that decides how a log encodes the event. It has no parameter name."""
        return self.signature, tuple(parameter.indexed for parameter in self.parameters), self.anonymous
