"""`chainfill export`."""

import signal
import sys
import threading
from collections.abc import Sequence
from enum import StrEnum
from pathlib import Path
from typing import Annotated, Any

import typer

from chainfill.api_requests import open_response, request_json
from chainfill.cli.api_options import ApiKeyOption, ApiUrlOption, LocalNodeOption, resolve_api_access
from chainfill.cli.sql import ToBlockOption
from chainfill.runtime.errors import ChainfillError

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
    url: ApiUrlOption = None,
    api_key: ApiKeyOption = None,
    data_directory: LocalNodeOption = None,
) -> None:
    """Write decoded events to a file. If they are all of one event, each argument is a column."""
    from tempfile import TemporaryDirectory
    from urllib.parse import quote, urlencode

    url, api_key = resolve_api_access(url, api_key, data_directory)
    file_format = file_format or _infer_format(output)
    if output.exists() and not (overwrite and output.is_file()):
        raise ChainfillError(f"{output} exists. Choose another name, or pass --overwrite to replace a file.")
    chain = chain or _get_only_chain(request_json(url, api_key, "/v1/chains")["chains"])
    filters = {"source": sources or [], "event": events or [], "address": addresses or []}
    parameters = {**filters, "from_block": from_block, "to_block": to_block, "format": file_format}
    target = f"/v1/chains/{quote(chain, safe='')}/events?{urlencode(parameters, doseq=True)}"
    buffer = memoryview(bytearray(COPY_BYTES))
    if threading.current_thread() is threading.main_thread():
        signal.signal(signal.SIGTERM, signal.default_int_handler)  # Removes the partial file too.
    try:
        # The file gets its name only when it is complete.
        with TemporaryDirectory(prefix=".chainfill-export-", dir=output.parent) as directory:
            path = Path(directory) / "events"
            with open_response(url, api_key, target) as response, path.open("wb") as file:
                last_block = int(response.headers["Chainfill-To-Block"])
                config_version = response.headers["Chainfill-Config-Version"]
                if from_block > last_block:
                    raise ChainfillError(f"--from-block {from_block} is above {to_block} block {last_block}.")
                # A read raises unless the final chunk arrives, which states that the range is complete.
                while size := response.readinto(buffer):
                    file.write(buffer[:size])
            byte_count = path.replace(output).stat().st_size
    except OSError as error:
        raise ChainfillError(f"Cannot write {output}: {error.strerror or error}") from None
    scope = f"{chain} through block {last_block} under config version {config_version}"
    print(f"Wrote {scope} to {output}, {byte_count:,} bytes", file=sys.stderr)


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
