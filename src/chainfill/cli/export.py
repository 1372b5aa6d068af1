"""`chainfill export`."""

import sys
from collections.abc import Iterator, Sequence
from enum import StrEnum
from pathlib import Path
from typing import IO, TYPE_CHECKING, Annotated, Any

import typer

from chainfill.cli.sql import ToBlockOption
from chainfill.cli.status import DEFAULT_API_URL, ApiKeyOption, ApiUrlOption
from chainfill.errors import ChainfillError

if TYPE_CHECKING:
    import pyarrow

    from chainfill.abi import Event
    from chainfill.query.sql.tables import EventTable

COPY_BYTES = 1 << 20


class FileFormat(StrEnum):
    PARQUET = "parquet"
    CSV = "csv"
    NDJSON = "ndjson"


def export_events(
    output: Annotated[Path, typer.Argument(dir_okay=False, help="A .parquet, .csv or .ndjson file.")],
    chain: Annotated[str | None, typer.Option(help="Needed if there are several chains.")] = None,
    sources: Annotated[list[str] | None, typer.Option("--source", help="Repeat for several.")] = None,
    events: Annotated[
        list[str] | None, typer.Option("--event", help="Name or signature. Repeatable.")
    ] = None,
    addresses: Annotated[list[str] | None, typer.Option("--address", help="Contract. Repeatable.")] = None,
    from_block: Annotated[int, typer.Option(min=0, help="First block.")] = 0,
    to_block: ToBlockOption = "latest",
    file_format: Annotated[FileFormat | None, typer.Option("--format", help="Default: the suffix.")] = None,
    overwrite: Annotated[bool, typer.Option("--overwrite", help="Replace an existing file.")] = False,
    url: ApiUrlOption = DEFAULT_API_URL,
    api_key: ApiKeyOption = None,
) -> None:
    """Write decoded events to a file. If they are all of one event, each argument is a column."""
    from tempfile import TemporaryDirectory
    from urllib.parse import quote, urlencode

    from chainfill.cli.api_requests import open_response, request_json

    file_format = file_format or _infer_format(output)
    if output.exists() and not (overwrite and output.is_file()):
        raise ChainfillError(f"{output} exists. Choose another name, or pass --overwrite to replace a file.")
    chain = chain or _get_only_chain(request_json(url, api_key, "/v1/chains")["chains"])
    chain_path = f"/v1/chains/{quote(chain, safe='')}"
    parameters = {"source": sources or [], "event": events or [], "address": addresses or []}
    parameters |= {"from_block": [str(from_block)], "to_block": [to_block], "format": ["ndjson"]}
    table = None
    if file_format is not FileFormat.NDJSON:
        listing = request_json(url, api_key, f"{chain_path}/sources")["sources"]
        table = _find_only_table(chain, listing, sources or (), events or ())
        parameters |= {"format": ["arrow"], "decode": ["false" if table else "true"]}
    try:
        # The file gets its name only when it is complete.
        with (
            TemporaryDirectory(prefix=".chainfill-export-", dir=output.parent) as directory,
            open_response(
                url, api_key, f"{chain_path}/events?{urlencode(parameters, doseq=True)}"
            ) as response,
        ):
            path = Path(directory) / "events"
            row_count = _write_file(response, table, path, file_format)
            path.replace(output)
    except OSError as error:
        raise ChainfillError(f"Cannot write {output}: {error.strerror or error}") from None
    last_block = response.headers["Chainfill-To-Block"]
    print(f"Wrote {row_count:,} events of {chain} through block {last_block} to {output}", file=sys.stderr)


def _infer_format(output: Path) -> FileFormat:
    try:
        return FileFormat(output.suffix.lower().removeprefix(".").replace("jsonl", "ndjson"))
    except ValueError:
        raise ChainfillError(f"{output} must end in .parquet, .csv or .ndjson, or pass --format.") from None


def _get_only_chain(statuses: Sequence[dict[str, Any]]) -> str:
    names: list[str] = [status["chain"] for status in statuses]
    if len(names) != 1:
        raise ChainfillError(f"Choose a chain with --chain: {', '.join(names)}.")
    return names[0]


def _find_only_table(
    chain: str, listing: Sequence[dict[str, Any]], source_names: Sequence[str], event_names: Sequence[str]
) -> "EventTable | None":
    """Return the table if the filters select exactly one event of one source."""
    from chainfill.query.sql.tables import EventTable

    tables = []
    for source in listing:
        events = tuple(map(_restore_event, source["events"]))
        tables += [
            EventTable(chain, event.name, source["name"], events, event)
            for event in events
            if (not source_names or source["name"] in source_names)
            and (not event_names or event.name in event_names or event.signature in event_names)
        ]
    return tables[0] if len(tables) == 1 else None


def _restore_event(declaration: dict[str, Any]) -> "Event":
    import msgspec

    from chainfill.abi import Parameter
    from chainfill.abi.signatures import build_event

    parameters = msgspec.convert(declaration["arguments"], list[Parameter])
    return build_event(declaration["name"], parameters, anonymous=declaration["topic0"] is None)


def _write_file(response: IO[bytes], table: "EventTable | None", path: Path, file_format: FileFormat) -> int:
    if file_format is FileFormat.NDJSON:
        row_count = 0
        with path.open("wb") as file:
            while chunk := response.read(COPY_BYTES):
                file.write(chunk)
                row_count += chunk.count(b"\n")
        return row_count

    from chainfill.query.sql.export import write_file

    return write_file(
        _read_batches(response), table, path, "csv" if file_format is FileFormat.CSV else "parquet"
    )


def _read_batches(response: IO[bytes]) -> "Iterator[pyarrow.RecordBatch]":
    import pyarrow

    yield from pyarrow.ipc.open_stream(response)
    # Raises unless the final chunk arrives, which is the server's statement that the range is complete.
    response.read()
