"""The secrets that this process removes from its log."""

from collections.abc import Mapping

_replacements: dict[str, str] = {}


def register_secrets(replacements: Mapping[str, str]) -> None:
    """Earlier secrets stay registered, since requests that use them may still fail."""
    _replacements.update(replacements)


def redact_text(text: str) -> str:
    for secret in sorted(_replacements, key=len, reverse=True):
        text = text.replace(secret, _replacements[secret])
    return text
