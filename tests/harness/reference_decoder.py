"""The API's form of an event, computed with eth-abi and none of the indexer's code."""

import eth_abi
from eth_abi.exceptions import DecodingError
from eth_utils.abi import collapse_if_tuple, event_abi_to_log_topic

POSITION_KEYS = (
    "block_number",
    "block_hash",
    "transaction_index",
    "transaction_hash",
    "log_index",
    "address",
)


def get_log_position(log):
    """The fields of `POSITION_KEYS` for a JSON-RPC log."""
    return {
        "block_number": int(log["blockNumber"], 16),
        "block_hash": log["blockHash"],
        "transaction_index": int(log["transactionIndex"], 16),
        "transaction_hash": log["transactionHash"],
        "log_index": int(log["logIndex"], 16),
        "address": log["address"].lower(),
    }


def select_keys(events, *keys):
    return [{key: event[key] for key in keys} for event in events]


def name_parameters(parameters):
    return [(parameter.get("name") or f"arg{index}", parameter) for index, parameter in enumerate(parameters)]


def format_value(parameter, value):
    abi_type = parameter["type"]
    if abi_type.endswith("]"):
        element = {**parameter, "type": abi_type[: abi_type.rindex("[")]}
        return [format_value(element, item) for item in value]
    if abi_type == "tuple":
        components = zip(name_parameters(parameter["components"]), value, strict=True)
        return {name: format_value(component, item) for (name, component), item in components}
    if abi_type == "address":
        return value.lower()
    if isinstance(value, bytes):
        return "0x" + bytes(value).hex()
    return str(value) if "int" in abi_type else value


def get_layout(event_abi):
    """Topic 0 and the number of topics."""
    indexed_count = sum(bool(parameter.get("indexed")) for parameter in event_abi["inputs"])
    return "0x" + event_abi_to_log_topic(event_abi).hex(), 1 + indexed_count


def decode_arguments(event_abi, log):
    """`args` of a log whose indexed parameters are all static, or None if it does not decode."""
    if get_layout(event_abi) != (log["topics"][0], len(log["topics"])):
        return None
    arguments = {}
    for is_indexed, words in ((True, log["topics"][1:]), (False, [log["data"]])):
        parameters = [
            (name, parameter)
            for name, parameter in name_parameters(event_abi["inputs"])
            if bool(parameter.get("indexed")) == is_indexed
        ]
        types = [collapse_if_tuple(parameter) for _, parameter in parameters]
        try:
            values = eth_abi.decode(types, b"".join(bytes.fromhex(word[2:]) for word in words))
        except DecodingError:
            return None
        for (name, parameter), value in zip(parameters, values, strict=True):
            arguments[name] = format_value(parameter, value)
    return arguments


def find_logs(document):
    if isinstance(document, dict) and "logIndex" in document:
        yield document
    elif isinstance(document, dict | list):
        for value in document.values() if isinstance(document, dict) else document:
            yield from find_logs(value)
