"""Removes secrets from text, and keeps those that this process removes from its log."""

import base64
import html
import json
import re
from collections.abc import Iterator, Mapping
from functools import lru_cache
from urllib.parse import quote, quote_plus

MASK = "***"
FRAGMENT_LENGTH = 12
"""So many consecutive characters of a secret are masked too, since an excerpt or an escape may cut it."""

_replacements: dict[str, str] = {}


def register_secrets(replacements: Mapping[str, str]) -> None:
    """Earlier secrets stay registered, since requests that use them may still fail."""
    _replacements.update(replacements)


def redact_text(text: str) -> str:
    """A URL is replaced by its label, and a secret whose replacement is `MASK` in every form."""
    for secret in sorted(_replacements, key=len, reverse=True):
        if _replacements[secret] != MASK:
            text = text.replace(secret, _replacements[secret])
    return mask_secrets(text, frozenset(key for key, value in _replacements.items() if value == MASK))


def mask_secrets(text: str, secrets: frozenset[str]) -> str:
    """Replace each of `secrets` and its fragments by `MASK`, also if escaped or in base64 or hex."""
    if not secrets:
        return text
    short_forms, fragments = _build_patterns(secrets)
    is_secret = bytearray(len(text))
    for form in short_forms:
        for match in re.finditer(re.escape(form), text):
            is_secret[match.start() : match.end()] = b"\1" * len(form)
    for start in range(len(text) - FRAGMENT_LENGTH + 1):
        if text[start : start + FRAGMENT_LENGTH].lower() in fragments:
            is_secret[start : start + FRAGMENT_LENGTH] = b"\1" * FRAGMENT_LENGTH
    runs = re.finditer(b"(\1+)|\0+", is_secret)
    return "".join(MASK if run[1] else text[run.start() : run.end()] for run in runs)


@lru_cache(maxsize=1024)
def _build_patterns(secrets: frozenset[str]) -> tuple[list[str], set[str]]:
    """Return the forms that are shorter than a fragment, and the fragments of the others in lower case."""
    forms = {form for secret in secrets for form in _list_forms(secret)}
    fragments = {
        form[start : start + FRAGMENT_LENGTH].lower()
        for form in forms
        for start in range(len(form) - FRAGMENT_LENGTH + 1)
    }
    fragments = {fragment for fragment in fragments if fragment == fragment.strip()}
    return [form for form in forms if len(form) < FRAGMENT_LENGTH], fragments


def _list_forms(secret: str) -> Iterator[str]:
    content, json_text = secret.encode(), json.dumps(secret)[1:-1]
    yield from (secret, quote(secret, safe=""), quote_plus(secret), html.escape(secret), content.hex())
    yield from (json_text, json_text.replace("/", "\\/"), repr(content)[2:-1])
    for encode in (base64.b64encode, base64.urlsafe_b64encode):
        # Within longer content it starts at any byte of a group, and shares the characters at its ends.
        for offset in range(3):
            yield encode(bytes(offset) + content).decode()[
                (4 * offset + 2) // 3 : 4 * (offset + len(content)) // 3
            ]
