"""`chainfill init`."""

import os
import re
import sys
from http import HTTPStatus
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from chainfill.runtime.errors import ChainfillError

if TYPE_CHECKING:
    from chainfill.model.config import Endpoint
    from chainfill.model.config.model import ChainDefinition
    from chainfill.model.config.template import ConfigTemplate, CreationCandidate

RPC_TIMEOUT_SECONDS = 15
RPC_ATTEMPTS = 3


def write_config(
    address: Annotated[str, typer.Option(prompt="Contract address", help="The contract or factory.")],
    abi: Annotated[Path, typer.Option(prompt="ABI file", help="ABI array, artifact or Etherscan reply.")],
    rpc_url: Annotated[str | None, typer.Option(help="A URL, or '${NAME}' to read a variable.")] = None,
    start_block: Annotated[int, typer.Option(min=0, help="Its deployment block, to skip older ones.")] = 0,
    child_abi: Annotated[Path | None, typer.Option(help="ABI of the contracts that it creates.")] = None,
    factories: Annotated[
        list[str] | None, typer.Option("--factory", help="EVENT.PARAMETER that announces them. Repeatable.")
    ] = None,
    name: Annotated[str | None, typer.Option(help="Source name. Default: from the ABI file.")] = None,
    chain: Annotated[str | None, typer.Option(help="Chain name. Default: from the chain id.")] = None,
    finality_depth: Annotated[
        int | None,
        typer.Option(
            min=0, help="Blocks below the head that count as finalized.", show_default="the `finalized` tag"
        ),
    ] = None,
    output: Annotated[Path, typer.Option("--output", "-o", help="File to create or extend.")] = Path(
        "chainfill.toml"
    ),
) -> None:
    """Write a config for a contract and its ABI, or add the contract to an existing config."""
    import asyncio

    from chainfill.model.abi import load_abi
    from chainfill.model.config import load_config, parse_config
    from chainfill.model.config.addresses import parse_address
    from chainfill.model.config.editing import add_contract, find_source_name
    from chainfill.model.config.endpoints import build_endpoints
    from chainfill.model.config.loader import check_name
    from chainfill.model.config.template import ConfigTemplate, find_creation_candidates
    from chainfill.runtime.files import sync_path, write_file

    is_extension = output.exists()
    chains = load_config(output, reads_endpoints=False).chains if is_extension else {}
    chain_ids = {key: item.definition.chain_id for key, item in chains.items()}
    if rpc_url is None and chain is None and chain_ids:
        if len(chain_ids) > 1:
            raise ChainfillError(f"Pass --chain with one of {', '.join(chain_ids)}, or --rpc-url.")
        [chain] = chain_ids
    if rpc_url is None and chain not in chain_ids:
        rpc_url = typer.prompt("RPC URL")
    endpoints = () if rpc_url is None else build_endpoints(rpc_url, "--rpc-url")
    abi = _parse_path(str(abi))
    address_bytes = parse_address(address, "--address")
    source = name or _derive_name(abi)
    if is_extension and name is None:
        source = find_source_name(output.read_text("utf-8-sig"), abi, output.parent, source)
    check_name(source, "--name")
    check_name(chain or "default", "--chain")
    events = load_abi(abi)
    creations, child_abi = _choose_creations(find_creation_candidates(events), factories, child_abi)
    if endpoints:
        chain_id, has_code = asyncio.run(_inspect_chain(endpoints[0], address_bytes))
    else:
        chain_id, has_code = chain_ids[chain or ""], True
    chain = _choose_chain_name(chain, chain_id, chain_ids)
    if finality_depth is not None and chain in chain_ids:
        raise ChainfillError(
            f"--finality-depth is for a new chain. Set chains.{chain}.finality_depth in {output}."
        )
    lacks_finalized_tag = False
    if finality_depth is None and chain not in chain_ids:
        lacks_finalized_tag = not asyncio.run(_has_finalized_block(endpoints[0]))
        if lacks_finalized_tag:
            finality_depth = _offer_finality_depth(endpoints[0].label)
    child_source = "Child" if child_abi is None else _derive_name(child_abi)
    if child_source == source:
        child_source += "Child"
    template = ConfigTemplate(
        chain=chain,
        chain_id=chain_id,
        rpc_url=(rpc_url or "").strip(),
        source=source,
        abi_path=_get_relative_path(abi, output),
        address=address.strip(),
        start_block=start_block,
        creations=creations,
        child_source=child_source,
        child_abi_path=None if child_abi is None else _get_relative_path(child_abi, output),
        finality_depth=finality_depth,
        lacks_finalized_tag=lacks_finalized_tag,
    )
    try:
        new_directories = [directory for directory in output.absolute().parents if not directory.exists()]
        output.parent.mkdir(parents=True, exist_ok=True)
        text, mode = template.format_toml(), 0o600  # The URL usually holds an API key.
        if is_extension:
            sources = chains[chain].definition.sources if chain in chains else ()
            start_blocks = {item.name: item.start_block for item in sources}
            text = add_contract(output.read_text("utf-8-sig"), template, output.parent, start_blocks)
            mode = output.stat().st_mode
        definition = parse_config(text, output.parent, reads_endpoints=False).chains[chain].definition
        warnings = _check_end_blocks(definition, template) + _list_start_block_warnings(definition, template)
        write_file(output.resolve(), text.encode())
        output.chmod(mode)
        for path in (output, *(directory.parent for directory in new_directories)):
            sync_path(path)
    except OSError as error:
        raise ChainfillError(f"Cannot write {output}: {error.strerror}") from None

    if is_extension:
        print(f"Added {template.address} to {output}, in source {source} on chain {template.chain}.")
    else:
        print(
            f"Wrote {output}: {len(events)} event{'s' * (len(events) != 1)} of {source} on chain {chain_id}."
        )
    for warning in warnings:
        print(f"Warning: {warning}")
    if lacks_finalized_tag and finality_depth is None:
        print(f"To have blocks finalized, uncomment finality_depth in {output}.")
    if not has_code:
        print(f"Warning: {address.strip()} has no code on chain {chain_id}. Check the address and the URL.")
    if creations and child_abi is not None:
        print(f"{child_source} indexes the contracts from {', '.join(map(str, creations))}.")
    elif creations:
        print(
            f"This looks like a factory: {', '.join(map(str, creations))}. To index the contracts that it "
            f"creates, pass --child-abi FILE or uncomment the end of {output}."
        )
    if "${" not in template.rpc_url and template.chain not in chain_ids:
        print("The file holds the RPC URL. Before you share it, replace the URL with ${NAME}, a variable.")
    print(f"Next: chainfill run {output}" + f", or while it runs: chainfill apply {output}" * is_extension)


def _check_end_blocks(definition: "ChainDefinition", template: "ConfigTemplate") -> list[str]:
    """Return a warning for each `end_block` that the contract inherits. Raises if one leaves it no block."""
    from chainfill.model.config.model import MAX_BLOCK

    names = [template.source, *[template.child_source] * (template.child_abi_path is not None)]
    end_blocks = {f"chains.{definition.name}": definition.end_block} | {
        f"sources.{source.name}": source.end_block for source in definition.sources if source.name in names
    }
    warnings = []
    for key, end_block in end_blocks.items():
        if end_block is not None and end_block < template.start_block:
            remedy = ", or pass --name for a new source" * (key == f"sources.{template.source}")
            raise ChainfillError(
                f"{key} has end_block {end_block}, below --start-block {template.start_block}, so it would "
                f"index no event of this contract. Change that end_block{remedy}."
            )
        if end_block not in (None, MAX_BLOCK):
            warnings.append(f"{key} has end_block {end_block}, so it indexes no later event.")
    return warnings


def _list_start_block_warnings(definition: "ChainDefinition", template: "ConfigTemplate") -> list[str]:
    """Name each source whose `start_block` omits events of the contract's descendants."""
    names, warnings = {template.source}, []
    for source in sorted(definition.sources, key=lambda source: source.depth):
        if any(definition.sources[rule.parent_index].name in names for rule in source.factories):
            names.add(source.name)
            if source.child_start_block > template.start_block:
                warnings.append(
                    f"sources.{source.name} has start_block {source.start_block}, so it indexes no earlier "
                    "event of the contracts that this one creates."
                )
    return warnings


def _choose_chain_name(name: str | None, chain_id: int, configured_ids: dict[str, int]) -> str:
    from chainfill.model.config.template import CHAIN_NAMES

    configured_names = (key for key, value in configured_ids.items() if value == chain_id)
    name = name or next(configured_names, CHAIN_NAMES.get(chain_id, f"chain_{chain_id}"))
    if configured_ids.get(name, chain_id) != chain_id:
        raise ChainfillError(
            f"--rpc-url serves chain id {chain_id}, and chains.{name} has {configured_ids[name]}."
        )
    return name


def _parse_path(text: str) -> Path:
    """No shell processes the answer to a prompt, and a terminal quotes the path of a dropped file."""
    return Path(os.path.expanduser(text.strip().strip("'\"")))


def _get_relative_path(abi: Path, output: Path) -> str:
    return os.path.relpath(abi.resolve(), output.parent.resolve())


def _derive_name(abi: Path) -> str:
    return re.sub(r"[^A-Za-z0-9_]+", "_", abi.name.partition(".")[0]).strip("_")[:59] or "Contract"


def _choose_creations(
    candidates: list["CreationCandidate"], factories: list[str] | None, child_abi: Path | None
) -> tuple[list["CreationCandidate"], Path | None]:
    from chainfill.model.config.template import CreationCandidate

    if factories:
        if child_abi is None:
            raise ChainfillError("--factory needs --child-abi, the ABI of the contracts that are created.")
        for text in factories:
            if "." not in text:
                raise ChainfillError(
                    f"--factory must be EVENT.PARAMETER, such as PoolCreated.pool, not {text!r}."
                )
        return [CreationCandidate(*text.split(".", 1)) for text in factories], child_abi
    if child_abi is not None and len(candidates) != 1:
        found = ", ".join(map(str, candidates)) or "none"
        raise ChainfillError(f"Name the creation event with --factory EVENT.PARAMETER. Likely ones: {found}.")
    if child_abi is None and sys.stdin.isatty():
        chosen = [item for item in candidates if typer.confirm(f"Index the contracts that {item} announces?")]
        if chosen:
            return chosen, _parse_path(typer.prompt("ABI file of those contracts"))
    return candidates, child_abi


async def _inspect_chain(endpoint: "Endpoint", address: bytes) -> tuple[int, bool]:
    """Return the chain id, and False only if the endpoint says that `address` has no code."""
    from contextlib import suppress

    chain_id = await _call_method(endpoint, "eth_chainId", [])
    if not re.fullmatch(r"0x[0-9a-fA-F]{1,15}", str(chain_id)):
        raise ChainfillError(f"{endpoint.label} did not answer eth_chainId with a hex number.")
    code = None
    with suppress(ChainfillError):
        code = await _call_method(endpoint, "eth_getCode", [f"0x{address.hex()}", "latest"])
    return int(chain_id, 16), code != "0x"


async def _has_finalized_block(endpoint: "Endpoint") -> bool:
    try:
        block = await _call_method(endpoint, "eth_getBlockByNumber", ["finalized", False])
    except ChainfillError:
        return False
    return isinstance(block, dict)


def _offer_finality_depth(label: str) -> int | None:
    from chainfill.model.config.template import SUGGESTED_FINALITY_DEPTH

    print(f"{label} returns no block for the `finalized` tag. Without finality_depth, nothing is finalized.")
    if not (sys.stdin.isatty() and typer.confirm("Set finality_depth?", default=True)):
        return None
    while (
        depth := int(typer.prompt("A depth that no reorg reaches", SUGGESTED_FINALITY_DEPTH, type=int))
    ) < 0:
        print("The depth cannot be negative.")
    return depth


async def _call_method(endpoint: "Endpoint", method: str, parameters: list[object]) -> Any:
    """No text of the provider or of aiohttp reaches the message, since it may quote the URL."""
    import asyncio

    import aiohttp

    from chainfill.rpc.transport.proxy import get_proxy_url

    body = {"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}
    async with aiohttp.ClientSession(
        timeout=aiohttp.ClientTimeout(RPC_TIMEOUT_SECONDS), proxy=get_proxy_url(endpoint.url)
    ) as session:
        for attempt in range(RPC_ATTEMPTS):
            await asyncio.sleep(attempt / 2)
            try:
                # The indexer follows no redirect, so a URL that needs one would not give a working config.
                async with session.post(endpoint.url, json=body, allow_redirects=False) as response:
                    if response.status == HTTPStatus.OK:
                        return (await response.json(content_type=None))["result"]
                    cause = f"HTTP {response.status}"
            except (aiohttp.ClientError, TimeoutError) as error:
                cause = f"no connection or no reply ({type(error).__name__})"
            except (ValueError, LookupError, TypeError):
                cause = "the reply has no JSON-RPC result"
    raise ChainfillError(f"{method} failed at {endpoint.label}: {cause}. Check --rpc-url.")
