from random import Random

import pytest

from chainfill.model.abi import AbiError, format_event, parse_signature
from tests.model.abi.generators import generate_event


@pytest.mark.parametrize(
    "text",
    [
        "Transfer(address indexed from, address indexed to, uint256 value)",
        "  event  Transfer ( address indexed from,address payable indexed to , uint value ) ;\r\n",
        "/// @notice Sent\nevent Transfer(\n\taddress indexed from, // sender\n"
        "\taddress\xa0indexed to, /* receiver */\n\tuint value\n);",
    ],
)
def test_pasted_signatures_give_one_event(text):
    event = parse_signature(text)
    assert event.topic0.hex() == "ddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef"
    assert format_event(event) == "event Transfer(address indexed from, address indexed to, uint256 value)"


def test_types_are_canonical_and_unnamed_parameters_get_unique_names():
    event = parse_signature("E(tuple(int, byte b)[ ] [2], fixed arg0, (uint[3] x) indexed) anonymous")
    assert event.signature == "E((int256,bytes1)[][2],fixed128x18,(uint256[3]))"
    assert [parameter.name for parameter in event.parameters] == ["arg0_", "arg0", "arg2"]
    assert event.topic_count == 1


def test_formatted_event_parses_to_itself():
    random = Random(0)
    for event in (generate_event(random) for _ in range(200)):
        assert parse_signature(format_event(event)) == event


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("E(IERC20 token)", "'IERC20' is not an ABI type.*address"),
        ("E(uint7)", "not an ABI type"),
        ("E(bytes33)", "not an ABI type"),
        ("E(uint8[0])", "not an ABI type"),
        ("E(uint8 a uint8 b)", "expected ',' or '\\)', found 'uint8'"),
        ("E(uint8 a", "found the end"),
        ("E(uint8 a,)", "expected a type"),
        ("E(uint8 a, bool a)", "two parameters are named 'a'"),
        ("E(); event F();", "expected the end"),
        ("E(())", "components"),
        ("E(" + ",".join(["bool indexed"] * 4) + ")", "at most 3"),
        ("E(uint8[999999999][999999999][])", "takes more than"),
        pytest.param("E" + "(" * 5000, "nested more than 32", id="deep tuple"),
        ("E(uint8" + "[]" * 33 + ")", "nested more than 32"),
    ],
)
def test_invalid_signature_is_refused_with_its_cause(text, message):
    with pytest.raises(AbiError, match=message):
        parse_signature(text)
