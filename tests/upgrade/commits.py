"""Installs earlier commits of this repository, with the packages of the running environment."""

import subprocess
import sysconfig
import tarfile
import venv
from io import BytesIO
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
INSTALLATIONS_DIRECTORY = REPOSITORY_DIRECTORY / "build" / "commits"


def install_commit(commit):
    """Return the path of its `chainfill` command. An installation is kept, with its compiled kernels."""
    directory = INSTALLATIONS_DIRECTORY / commit
    executable = directory / "bin" / "chainfill"
    if not executable.exists():
        archive = subprocess.check_output(["git", "archive", commit, "src"], cwd=REPOSITORY_DIRECTORY)
        with tarfile.open(fileobj=BytesIO(archive)) as files:
            files.extractall(directory)
        venv.create(directory, symlinks=True)
        packages_directory = Path(sysconfig.get_path("purelib", "venv", {"base": str(directory)}))
        paths = [str(directory / "src"), sysconfig.get_path("purelib")]
        (packages_directory / "chainfill.pth").write_text("\n".join(paths))
        executable.write_text(f'#!/bin/sh\nexec "{directory}/bin/python" -m chainfill "$@"\n')
        executable.chmod(0o755)
    return executable
