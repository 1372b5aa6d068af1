"""Writes a first config, and finds the events of an ABI that look like the creation of a contract."""

import json
import re
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

from chainfill.model.abi import Event
from chainfill.model.config.sources import list_address_arguments

SUGGESTED_FINALITY_DEPTH = 256
CHAIN_NAMES = {
    1: "ethereum",
    10: "optimism",
    56: "bsc",
    100: "gnosis",
    137: "polygon",
    8453: "base",
    42161: "arbitrum",
    43114: "avalanche",
    11155111: "sepolia",
}

_CREATION_EVENT = re.compile(r"creat|deploy|clone|spawn|launch|^new|instantiat", re.IGNORECASE)
_CHILD_WORDS = re.compile(
    r"pool|pair|proxy|vault|market|exchange|gauge|child|clone|instance|contract|collection|wallet",
    re.IGNORECASE,
)
_OTHER_WORDS = re.compile(
    r"owner|sender|creator|deployer|admin|caller|implementation|factory|oracle|guardian|token\d|^_?(old|new|from|to)",
    re.IGNORECASE,
)


class CreationCandidate(NamedTuple):
    event: str
    parameter: str

    def __str__(self) -> str:
        return f"{self.event}.{self.parameter}"


@dataclass(frozen=True)
class ConfigTemplate:
    chain: str
    chain_id: int
    rpc_url: str
    source: str
    abi_path: str
    address: str
    start_block: int
    creations: Sequence[CreationCandidate]
    child_source: str
    child_abi_path: str | None
    """None writes the child source as a comment."""
    finality_depth: int | None = None
    lacks_finalized_tag: bool = False
    """Without `finality_depth`, that key is then written as a comment."""

    def format_toml(self) -> str:
        return "\n".join(
            filter(None, [self.format_chain(), self.format_source(), self.format_child_source()])
        )

    def format_chain(self) -> str:
        text = (
            f"[chains.{self.chain}]\nchain_id = {self.chain_id}\nrpc_urls = [{_quote_string(self.rpc_url)}]\n"
        )
        if self.finality_depth is not None:
            return f"{text}finality_depth = {self.finality_depth}\n"
        if self.lacks_finalized_tag:
            text += (
                "# The endpoint has no `finalized` tag. Uncomment this, with a depth that no reorg reaches.\n"
            )
            text += f"# finality_depth = {SUGGESTED_FINALITY_DEPTH}\n"
        return text

    def format_deployment(self) -> str:
        return f"{{ addresses = [{_quote_string(self.address)}], start_block = {self.start_block:_} }}"

    def format_source(self) -> str:
        return (
            f"[sources.{self.source}]\n"
            f"abi = {_quote_string(self.abi_path)}  # All its events, unless `events` lists some.\n"
            f"chains.{self.chain} = {self.format_deployment()}\n"
        )

    def format_child_source(self) -> str:
        if not self.creations:
            return ""
        rules = [
            f'    {{ source = "{self.source}", event = {_quote_string(event)}, '
            f"parameter = {_quote_string(name)} }},"
            for event, name in self.creations
        ]
        abi_line = f"abi = {_quote_string(self.child_abi_path or 'path/to/their/abi.json')}"
        lines = [f"[sources.{self.child_source}]", abi_line, "factories = [", *rules, "]"]
        if self.child_abi_path is None:
            lines = [f"# {line}" for line in ("Uncomment to index the created contracts too.", *lines)]
        return "\n".join(lines) + "\n"


def find_creation_candidates(events: Sequence[Event]) -> list[CreationCandidate]:
    """Guess from names which events announce a new contract, and in which argument."""
    candidates = []
    for event in events:
        if _CREATION_EVENT.search(event.name) and not event.anonymous:
            names = [name for name in list_address_arguments([event]) if not _OTHER_WORDS.search(name)]
            names = [name for name in names if _CHILD_WORDS.search(name)] or names
            if names:
                candidates.append(CreationCandidate(event.name, names[-1]))
    return list(dict.fromkeys(candidates))


def _quote_string(text: str) -> str:
    return json.dumps(text, ensure_ascii=False)
