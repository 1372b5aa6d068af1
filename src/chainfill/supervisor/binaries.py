"""Finds etcd and Garage on PATH, or installs them once from conda-forge."""

import asyncio
import fcntl
import functools
import logging
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from chainfill.runtime.errors import ChainfillError
from chainfill.runtime.files import sync_path

logger = logging.getLogger(__name__)

PACKAGE_SPECS = {"etcd": "etcd >=3.4.16,<3.8", "garage": "garage >=2.2,<3"}
MIN_VERSIONS = {"etcd": (3, 4), "garage": (2, 0)}
"""etcd 3.4 introduced learners, and Garage 2.0 the admin API that is used here."""
_COMPLETE_MARKER = ".complete"

Version = tuple[int, int]
"""Major and minor."""


class InstallationError(ChainfillError):
    """A server program is missing or too old."""


def get_cache_directory() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "chainfill"


def parse_version(text: str) -> Version | None:
    match = re.search(r"(?:^|[ :v])(\d+)\.(\d+)\.\d+", text)
    return (int(match[1]), int(match[2])) if match else None


def format_version(version: Version) -> str:
    return f"{version[0]}.{version[1]}"


def read_version(program: Path) -> Version | None:
    """Return None for a build that prints only a commit hash."""
    status = program.stat()
    return _run_version_command(program, (status.st_ino, status.st_size, status.st_ctime_ns))


@functools.cache
def _run_version_command(program: Path, _file_identity: tuple[int, int, int]) -> Version | None:
    """A member's start asks six times, and each run takes 20 ms."""
    output = subprocess.run([program, "--version"], capture_output=True, text=True).stdout
    return parse_version(output.partition("\n")[0])


def list_installed_programs(name: str) -> list[Path]:
    """Return the program `name` of each package that `install_package` has installed."""
    markers = (get_cache_directory() / "packages").glob(f"{name}-*/{_COMPLETE_MARKER}")
    return sorted(marker.parent / "bin" / name for marker in markers)


async def find_program(name: str) -> Path:
    """Return the path of `etcd` or `garage`."""
    if (found := shutil.which(name)) is None:
        try:
            return await install_package(PACKAGE_SPECS[name]) / name
        except InstallationError as error:
            raise InstallationError(f"{name} is not on PATH. {error}") from error
    version = await asyncio.to_thread(read_version, Path(found))
    if version and version < MIN_VERSIONS[name]:
        raise InstallationError(
            f"{found} has version {format_version(version)}, and chainfill needs {name} "
            f"{format_version(MIN_VERSIONS[name])} or later. Upgrade it or remove it from PATH."
        )
    return Path(found).absolute()


async def install_package(spec: str) -> Path:
    """Install the conda-forge package `spec` into the user's cache, once. Return its bin directory."""
    prefix = get_cache_directory() / "packages" / re.sub(r"[^A-Za-z0-9.]+", "-", spec)
    marker = prefix / _COMPLETE_MARKER
    if marker.exists():
        return prefix / "bin"
    try:
        prefix.mkdir(parents=True, exist_ok=True)
        # One lock for all packages, because they share the download cache.
        with (prefix.parent / ".lock").open("w") as lock_file:
            await asyncio.to_thread(fcntl.flock, lock_file, fcntl.LOCK_EX)
            if not marker.exists():
                logger.info("Installing %s from conda-forge into %s", spec, prefix)
                # A child process keeps the installer's threads and memory out of the supervisor.
                command = (sys.executable, "-m", __name__, spec, str(prefix))
                process = await asyncio.create_subprocess_exec(*command, stderr=subprocess.PIPE)
                _, error_output = await process.communicate()
                if process.returncode != 0:
                    cause = error_output.decode(errors="replace").strip() or f"exit code {process.returncode}"
                    raise InstallationError(f"Cannot install {spec} from conda-forge: {cause}")
                await asyncio.to_thread(_sync_tree, prefix)
                marker.touch()
    except OSError as error:
        raise InstallationError(f"Cannot install {spec} into {prefix}: {error}") from error
    return prefix / "bin"


def _sync_tree(directory: Path) -> None:
    for path in (directory, *directory.rglob("*")):
        if not path.is_symlink():
            sync_path(path)


async def _solve_and_install(spec: str, prefix: str) -> None:
    import rattler

    cache_directory = get_cache_directory() / "downloads"
    try:
        records = await rattler.solve(
            ["conda-forge"],
            [spec],
            gateway=rattler.Gateway(cache_dir=cache_directory),
            virtual_packages=rattler.VirtualPackage.detect(),
        )
        await rattler.install(records, prefix, cache_dir=cache_directory, show_progress=False)
    except Exception as error:  # The errors of rattler have no common base class.
        print(error, file=sys.stderr, flush=True)
        os._exit(1)
    # The threads of rattler outlive the call, so the interpreter must not shut down under them.
    os._exit(0)


if __name__ == "__main__":
    asyncio.run(_solve_and_install(*sys.argv[1:]))
