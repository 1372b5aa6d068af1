"""Finds the ABI in a file: a bare array, a compiler's artifact or output, or an Etherscan reply."""

import json
from pathlib import Path
from typing import Any

from chainfill.model.abi.declarations import Abi, parse_entries, unite_contracts
from chainfill.model.abi.errors import AbiError
from chainfill.model.abi.model import Event

MAX_ABI_FILE_SIZE = 64 << 20
MAX_LISTED_CONTRACTS = 20

_WRAPPER_KEYS = ("abi", "ABI", "result", "output")
"""Where the array is in an artifact, an Etherscan source record, an API reply and solc metadata."""


def load_abi(path: Path) -> tuple[Event, ...]:
    """Return all events of an ABI file in file order. Raises `AbiError` if one is invalid."""
    return read_abi(path).select_all_events()


def read_abi(path: Path) -> Abi:
    """`path` may end in `#CONTRACT`, which selects one contract of a compiler's output. Raises `AbiError`."""
    file_name, separator, contract = str(path).rpartition("#")
    try:
        if separator and not path.exists() and Path(file_name).is_file():
            path = Path(file_name)
        else:
            contract = ""
        with path.open("rb") as file:
            content = file.read(MAX_ABI_FILE_SIZE + 1)
        if len(content) > MAX_ABI_FILE_SIZE:
            raise AbiError(f"the file is larger than {MAX_ABI_FILE_SIZE >> 20} MiB")
        contracts = _find_contracts(json.loads(content))
        if contract:
            contracts = _select_contract(contracts, contract)
    except OSError as error:
        raise AbiError(f"can't read the ABI file {path}: {error.strerror}") from None
    except RecursionError:
        raise AbiError(f"{path}: the JSON is nested too deeply") from None
    except ValueError as error:
        raise AbiError(f"{path} is not valid JSON: {error}") from None
    except AbiError as error:
        raise AbiError(f"{path}: {error}") from None
    abis = {
        name: parse_entries(entries, f"{path}#{name}" if name else str(path))
        for name, entries in contracts.items()
    }
    return next(iter(abis.values())) if len(abis) == 1 else unite_contracts(abis, str(path))


def _find_contracts(document: Any) -> dict[str, list[Any]]:
    """Return the entries by `FILE:NAME`, or under "" if the document has one ABI and no name for it."""
    if isinstance(document, str):
        if not document.lstrip().startswith("["):
            raise AbiError(f"found the message {document[:200]!r} in place of an ABI")
        return _find_contracts(json.loads(document))
    if isinstance(document, list):
        is_source_record = bool(document) and isinstance(document[0], dict) and "ABI" in document[0]
        return _find_contracts(document[0]) if is_source_record else {"": document}
    if isinstance(document, dict):
        if document.get("type") == "event":
            return {"": [document]}
        for key in _WRAPPER_KEYS:
            if key in document:
                return _find_contracts(document[key])
        if isinstance(document.get("contracts"), dict):
            if contracts := _find_compiled_contracts(document["contracts"]):
                return contracts
            raise AbiError("no contract has an `abi`; add it to solc's --combined-json or outputSelection")
    raise AbiError(
        "expected an ABI array, a Hardhat or Foundry artifact, solc's JSON output, or an Etherscan reply"
    )


def _find_compiled_contracts(outputs: dict[str, Any], prefix: str = "") -> dict[str, list[Any]]:
    """Combined JSON has the keys `FILE:NAME`, and standard JSON has a level for each of the two."""
    contracts = {}
    for key, output in outputs.items():
        if isinstance(output, dict) and isinstance(output.get("abi"), list | str):
            contracts[prefix + key] = _find_contracts(output["abi"]).get("", [])
        elif isinstance(output, dict) and not prefix:
            contracts |= _find_compiled_contracts(output, f"{key}:")
    return contracts


def _select_contract(contracts: dict[str, list[Any]], contract: str) -> dict[str, list[Any]]:
    if "" in contracts:
        raise AbiError(f"the file has only one ABI; remove #{contract}")
    names = [name for name in contracts if contract in (name, name.rpartition(":")[2])]
    if len(names) != 1:
        choices = ", ".join((names or list(contracts))[:MAX_LISTED_CONTRACTS])
        raise AbiError(f"{len(names)} contracts are named {contract!r}; choose one of {choices}")
    return {names[0]: contracts[names[0]]}
