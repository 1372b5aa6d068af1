"""`chainfill export`."""

import json
import secrets
import signal
import sys
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from enum import StrEnum
from http.client import HTTPException, HTTPResponse, IncompleteRead
from pathlib import Path
from typing import Annotated, Any, BinaryIO

import typer

from chainfill.api_requests import (
    END_MARKER_HEADER,
    MAX_RETRY_SECONDS,
    ApiRequestError,
    open_response,
    request_json,
)
from chainfill.cli.api_options import ApiKeyOption, ApiUrlOption, LocalNodeOption, resolve_api_access
from chainfill.cli.sql import ParametersOption, ToBlockOption, create_query_body, print_finality_warnings
from chainfill.runtime.errors import ChainfillError
from chainfill.runtime.files import sync_path

COPY_BYTES = 1 << 20
MAX_REORG_RETRIES = 3


class FileFormat(StrEnum):
    PARQUET = "parquet"
    ARROW = "arrow"
    CSV = "csv"
    NDJSON = "ndjson"


class WideIntegers(StrEnum):
    TEXT = "text"
    DECIMAL = "decimal"
    DOUBLE = "double"


def export_events(
    output: Annotated[Path, typer.Argument(dir_okay=False, help="A .parquet, .arrow, .csv or .ndjson file.")],
    query: Annotated[
        str | None, typer.Option("--sql", help="Write the result of this query, or of standard input for -.")
    ] = None,
    view: Annotated[str | None, typer.Option(help="Write the rows of this view.")] = None,
    chain: Annotated[str | None, typer.Option(help="Needed if there are several chains.")] = None,
    sources: Annotated[list[str] | None, typer.Option("--source", help="Repeat for several.")] = None,
    events: Annotated[
        list[str] | None, typer.Option("--event", help="Name or signature. Repeatable.")
    ] = None,
    addresses: Annotated[list[str] | None, typer.Option("--address", help="Contract. Repeatable.")] = None,
    from_block: Annotated[int, typer.Option(min=0, help="First block.")] = 0,
    to_block: ToBlockOption = "latest",
    file_format: Annotated[FileFormat | None, typer.Option("--format", help="Default: the suffix.")] = None,
    wide_integers: Annotated[
        WideIntegers | None,
        typer.Option(
            help="The type of integers above 64 bits. Default: text. decimal fails above 38 digits."
        ),
    ] = None,
    query_parameters: ParametersOption = None,
    overwrite: Annotated[bool, typer.Option("--overwrite", help="Replace an existing file.")] = False,
    url: ApiUrlOption = None,
    api_key: ApiKeyOption = None,
    data_directory: LocalNodeOption = None,
) -> None:
    """Write decoded events, a view, or the whole result of a SQL query, to a file."""
    url, api_key = resolve_api_access(url, api_key, data_directory)
    file_format = file_format or _infer_format(output)
    if output.exists() and not (overwrite and output.is_file()):
        raise _create_exists_error(output)
    filters = {
        "source": sources or [],
        "event": events or [],
        "address": addresses or [],
        "from_block": from_block,
    }
    if view is not None:
        if query is not None or query_parameters or any(filters.values()):
            raise ChainfillError(
                "--view takes no filter and no query. Use --sql, in which a view is a table."
            )
        query = 'FROM "{}"'.format(view.replace('"', '""'))
    if query is not None and any(filters.values()):
        raise ChainfillError("With --sql, write --source, --event, --address and --from-block in the query.")
    if query is None and query_parameters:
        raise ChainfillError("--parameter needs --sql.")
    options = {"format": file_format} | ({"wide_integers": wide_integers} if wide_integers else {})
    print_finality_warnings(url, api_key, to_block, chain)
    with _create_atomically(output, overwrite) as file:
        if query is not None:
            body = create_query_body(query, to_block, query_parameters) | {"chain": chain, **options}
            scope = _download_result(url, api_key, body, file)
        else:
            chain = chain or _get_only_chain(request_json(url, api_key, "/v1/chains")["chains"])
            parameters = filters | {"to_block": to_block, **options}
            scope = _download_events(url, api_key, chain, parameters, file)
    print(f"Wrote {scope} to {output}, {output.stat().st_size:,} bytes", file=sys.stderr)


def _create_exists_error(output: Path) -> ChainfillError:
    return ChainfillError(f"{output} exists. Choose another name, or pass --overwrite to replace a file.")


@contextmanager
def _create_atomically(output: Path, overwrite: bool) -> Iterator[BinaryIO]:
    """The file gets its name only when it is complete and on the disk."""
    from tempfile import TemporaryDirectory

    if threading.current_thread() is threading.main_thread():
        signal.signal(signal.SIGTERM, signal.default_int_handler)  # Removes the partial file too.
    try:
        with TemporaryDirectory(prefix=".chainfill-export-", dir=output.parent) as directory:
            with (path := Path(directory) / "partial").open("w+b") as file:
                yield file
            sync_path(path)
            _move_file(path, output, overwrite)
        sync_path(output.parent)
    except OSError as error:
        raise ChainfillError(f"Cannot write {output}: {error.strerror or error}") from None


def _move_file(path: Path, output: Path, overwrite: bool) -> None:
    if not overwrite:
        with suppress(OSError):  # Some file systems have no hard links, so only the test below.
            output.hardlink_to(path)
            return
        if output.exists():
            raise _create_exists_error(output)
    path.replace(output)


def _copy_body(response: HTTPResponse, file: BinaryIO, end_marker: str) -> None:
    """Raises unless the content is complete. Earlier releases state that only by the final chunk."""
    while content := response.read1(COPY_BYTES):
        file.write(content)
    marker_offset = file.seek(max(file.tell() - len(end_marker), 0))
    if file.read() == end_marker.encode():
        file.truncate(marker_offset)
    elif END_MARKER_HEADER in response.headers or _read_trailing_error(file):
        raise IncompleteRead(b"")


def _download_events(
    url: str, api_key: str | None, chain: str, parameters: dict[str, Any], file: BinaryIO
) -> str:
    from urllib.parse import quote, urlencode

    target = f"/v1/chains/{quote(chain, safe='')}/events?{urlencode(parameters, doseq=True)}"
    end_marker = secrets.token_hex(16)
    with open_response(url, api_key, target, extra_headers={END_MARKER_HEADER: end_marker}) as response:
        from_block, last_block = parameters["from_block"], int(response.headers["Chainfill-To-Block"])
        if from_block > last_block:
            raise ChainfillError(
                f"--from-block {from_block} is above {parameters['to_block']} block {last_block}."
            )
        try:
            _copy_body(response, file, end_marker)
        except HTTPException:
            if error := _read_trailing_error(file):
                raise ApiRequestError(error["message"], error["code"]) from None
            raise
    config_version = response.headers["Chainfill-Config-Version"]
    return f"{chain} through block {last_block} under config version {config_version}"


def _download_result(url: str, api_key: str | None, body: dict[str, Any], file: BinaryIO) -> str:
    """Start again if a reorg or a missing timestamp ends the response."""
    reorg_count, deadline = 0, time.monotonic() + MAX_RETRY_SECONDS
    while True:
        file.truncate(file.seek(0))
        headers = {END_MARKER_HEADER: (end_marker := secrets.token_hex(16))}
        with open_response(url, api_key, "/v1/sql", body, extra_headers=headers) as response:
            try:
                _copy_body(response, file, end_marker)
                ranges = response.headers["Chainfill-To-Blocks"].replace("=", " through block ")
                return f"the result over {ranges}" if ranges else "the result"
            except HTTPException:
                if not (error := _read_trailing_error(file)):
                    raise
        if error["code"] == "reorg":
            if (reorg_count := reorg_count + 1) > MAX_REORG_RETRIES:
                raise ApiRequestError("The branch changed during each attempt. Use --to-block finalized.")
        elif any(name.startswith("missing_") for name in error) and time.monotonic() < deadline:
            time.sleep(1)
        else:
            raise ApiRequestError(error["message"], error["code"])


def _read_trailing_error(file: BinaryIO) -> dict[str, Any]:
    file.seek(max(file.tell() - COPY_BYTES, 0))
    with suppress(ValueError, LookupError, TypeError):
        error = dict(json.loads(file.read().splitlines()[-1])["error"])
        return error if {"code", "message"} <= error.keys() else {}
    return {}


def _infer_format(output: Path) -> FileFormat:
    try:
        return FileFormat(output.suffix.lower().removeprefix(".").replace("jsonl", "ndjson"))
    except ValueError:
        raise ChainfillError(
            f"{output} must end in .parquet, .arrow, .csv or .ndjson, or pass --format."
        ) from None


def _get_only_chain(statuses: Sequence[dict[str, Any]]) -> str:
    names: list[str] = [status["chain"] for status in statuses]
    if len(names) != 1:
        raise ChainfillError(f"Choose a chain with --chain: {', '.join(names)}.")
    return names[0]
