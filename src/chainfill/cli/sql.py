"""`chainfill sql`."""

import json
import sys
from decimal import Decimal
from typing import Annotated, Any

import typer

from chainfill.api_requests import request_json
from chainfill.cli.api_options import ApiKeyOption, ApiUrlOption, LocalNodeOption, resolve_api_access
from chainfill.runtime.errors import ChainfillError

ToBlockOption = Annotated[
    str,
    typer.Option(help="A number, latest, finalized, or watermark for what is complete during a backfill."),
]
ParametersOption = Annotated[
    list[str] | None,
    typer.Option("--parameter", "-p", help="NAME=VALUE for $NAME. VALUE is JSON, or else text. Repeatable."),
]


def run_sql(
    query: Annotated[str, typer.Argument(help="One SELECT statement, or - to read it from standard input.")],
    to_block: ToBlockOption = "latest",
    parameters: ParametersOption = None,
    url: ApiUrlOption = None,
    api_key: ApiKeyOption = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print the API's JSON.")] = False,
    data_directory: LocalNodeOption = None,
) -> None:
    """Run a read-only SQL query and print the result as a table. Start with SHOW TABLES."""
    url, api_key = resolve_api_access(url, api_key, data_directory)
    print_finality_warnings(url, api_key, to_block)
    result = request_json(url, api_key, "/v1/sql", create_query_body(query, to_block, parameters))
    if as_json:
        print(json.dumps(result))
        return
    print(format_table(result))
    ranges = "".join(f", {chain} through block {block}" for chain, block in result["to_block"].items())
    print(f"{len(result['rows']):,} row{'s' * (len(result['rows']) != 1)}{ranges}", file=sys.stderr)


def print_finality_warnings(url: str, api_key: str | None, to_block: str, chain: str | None = None) -> None:
    """Explain why a read through the finalized block may lack events. None selects all chains."""
    for status in request_json(url, api_key, "/v1/chains")["chains"] if to_block == "finalized" else ():
        if status.get("finality_warning") and chain in (None, status["chain"]):
            print(f"Warning: chain {status['chain']}: {status['finality_warning']}", file=sys.stderr)


def create_query_body(query: str, to_block: str, parameters: list[str] | None) -> dict[str, Any]:
    body = {
        "query": sys.stdin.read().removeprefix("\ufeff") if query == "-" else query,
        "to_block": int(to_block) if to_block.isdecimal() else to_block,
    }
    return body | {"parameters": _parse_parameters(parameters)} if parameters else body


def _parse_parameters(assignments: list[str]) -> dict[str, Any]:
    values = {}
    for assignment in assignments:
        name, separator, text = assignment.partition("=")
        if not separator or name in values:
            raise ChainfillError(f"--parameter {assignment!r} must be NAME=VALUE, with each NAME once.")
        try:
            values[name] = json.loads(text, parse_float=_parse_float, parse_constant=str)
        except ValueError:
            values[name] = text
    return values


def _parse_float(text: str) -> float:
    if Decimal(repr(value := float(text))) != Decimal(text):
        raise ChainfillError(f"--parameter would round {text}. Pass it as '\"{text}\"', and cast it.")
    return value


def format_table(result: dict[str, Any]) -> str:
    """No value is shortened or wrapped, however wide the terminal is."""
    from rich.cells import cell_len

    headings = [column["name"] for column in result["columns"]]
    lines = [list(map(_format_cell, row)) for row in (headings, *result["rows"])]
    widths = [max(map(cell_len, column)) for column in zip(*lines, strict=True)]
    lines.insert(1, ["-" * width for width in widths])
    for index, column in enumerate(result["columns"]):
        is_number = column["type"].endswith(("INT", "INTEGER", "BIGNUM", "DOUBLE", "FLOAT"))
        for line in lines:
            padding = " " * (widths[index] - cell_len(line[index]))
            line[index] = padding + line[index] if is_number else line[index] + padding
    return "\n".join("  ".join(line).rstrip() for line in lines)


def _format_cell(value: object) -> str:
    """Quote text with control characters, which could otherwise drive the terminal."""
    if value is None:
        return "NULL"
    return value if isinstance(value, str) and value.isprintable() else json.dumps(value)
