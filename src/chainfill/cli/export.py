"""`chainfill export`."""

import os
import shutil
import signal
import sys
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import closing, contextmanager
from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from chainfill.cli.sql import ToBlockOption
from chainfill.cli.status import DEFAULT_API_URL, ApiKeyOption, ApiUrlOption
from chainfill.errors import ChainfillError

if TYPE_CHECKING:
    from chainfill.abi import Event
    from chainfill.query.sql.tables import EventTable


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
    from urllib.parse import quote

    from chainfill.cli.api_requests import request_json
    from chainfill.cli.export_parts import PartedExport

    file_format = file_format or _infer_format(output)
    if output.exists() and not (overwrite and output.is_file()):
        raise ChainfillError(f"{output} exists. Choose another name, or pass --overwrite to replace a file.")
    chain = chain or _get_only_chain(request_json(url, api_key, "/v1/chains")["chains"])
    chain_path = f"/v1/chains/{quote(chain, safe='')}"
    filters = {"source": sources or [], "event": events or [], "address": addresses or []}
    export = PartedExport(url, api_key, chain_path, filters, from_block, to_block)
    table, options = None, {"format": "ndjson"}
    if file_format is not FileFormat.NDJSON:
        listing = request_json(url, api_key, f"{chain_path}/sources")["sources"]
        table = _find_only_table(chain, listing, sources or (), events or ())
        options = {"format": "arrow", "decode": "false" if table else "true"}
    try:
        # The file gets its name only when it is complete.
        with (
            TemporaryDirectory(prefix=".chainfill-export-", dir=output.parent) as directory,
            _open_converter(table, file_format, export.concurrency) as convert,
            closing(export.download_parts(Path(directory), options, convert)) as parts,
        ):
            path = Path(directory) / "events"
            _concatenate_parts(parts, path, file_format)
            path.replace(output)
    except OSError as error:
        raise ChainfillError(f"Cannot write {output}: {error.strerror or error}") from None
    row_count, last_block = export.row_count, export.last_block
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


def _count_lines(path: Path) -> int:
    with path.open("rb") as file:
        return sum(chunk.count(b"\n") for chunk in iter(lambda: file.read(1 << 16), b""))


@contextmanager
def _open_converter(
    table: "EventTable | None", file_format: FileFormat, process_count: int
) -> Iterator[Callable[[Path], int]]:
    """Decoding makes many short calls, which threads would serialize on the GIL."""
    if file_format is FileFormat.NDJSON:
        yield _count_lines
        return

    import multiprocessing
    from concurrent.futures import BrokenExecutor, ProcessPoolExecutor

    from chainfill.cluster.processes import MALLOC_ENVIRONMENT

    os.environ.update(MALLOC_ENVIRONMENT | os.environ)
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(process_count, context, _prepare_converter) as executor:
        try:
            yield lambda path: executor.submit(_convert_part, path, table, file_format).result()
        except BrokenExecutor:
            raise ChainfillError("A process of the export was killed, perhaps for lack of memory.") from None


def _prepare_converter() -> None:
    import multiprocessing
    from threading import Thread

    def exit_with_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(1)

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    Thread(target=exit_with_parent, daemon=True).start()


def _convert_part(path: Path, table: "EventTable | None", file_format: FileFormat) -> int:
    from chainfill.query.sql.export import convert_part

    return convert_part(path, table, "csv" if file_format is FileFormat.CSV else "parquet")


def _concatenate_parts(parts: Iterable[Path], path: Path, file_format: FileFormat) -> None:
    with path.open("wb") as output:
        if file_format is FileFormat.PARQUET:
            from chainfill.query.sql.parquet_concatenation import concatenate_parquet

            concatenate_parquet(parts, output)
            return
        for index, part in enumerate(parts):
            with part.open("rb") as source:
                if index and file_format is FileFormat.CSV:
                    source.readline()
                shutil.copyfileobj(source, output)
