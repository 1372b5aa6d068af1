"""The failure that every invalid config raises."""

from collections.abc import Iterable
from difflib import get_close_matches

from chainfill.runtime.errors import ChainfillError


class ConfigError(ChainfillError):
    """The config is invalid. The message names the key, and never contains an RPC URL."""


def describe_choices(name: str, choices: Iterable[str]) -> str:
    """Return the end of a message about an unknown `name`: the closest choice, or else all of them."""
    by_lower_case = {choice.lower(): choice for choice in choices}
    if closest := get_close_matches(name.lower(), by_lower_case, n=1, cutoff=0.75):
        return f"did you mean {by_lower_case[closest[0]]!r}?"
    return f"expected one of: {', '.join(by_lower_case.values())}" if by_lower_case else "there are none"
