"""The config file and the data directory, which most commands take."""

from pathlib import Path
from typing import Annotated

import typer

DEFAULT_DATA_DIRECTORY = Path("chainfill-data")

ConfigArgument = Annotated[Path, typer.Argument(metavar="CONFIG", help="The TOML config file.")]
DataDirectoryOption = Annotated[Path, typer.Option("--data-dir", help="Where a deployment keeps its data.")]
