"""Installs the peers by package name. This is the only step that needs the network."""

import asyncio
import os
import shutil
import subprocess
import sys
from pathlib import Path

from chainfill.supervisor.binaries import get_cache_directory, install_package

SOURCE_DIRECTORY = Path(__file__).parent
PEER_DIRECTORY = get_cache_directory() / "peers"
CRYO_REQUIREMENT = "cryo==0.3.2"


def get_program_directory(program):
    """Install `program` from conda-forge unless it is in the cache."""
    return asyncio.run(install_package({"node": "nodejs 24.*", "postgres": "postgresql 17.*"}[program]))


def get_node_environment():
    return {
        "PATH": f"{get_program_directory('node')}{os.pathsep}{os.environ['PATH']}",
        "NODE_OPTIONS": "--max-old-space-size=16384 --max-semi-space-size=128",
        "DO_NOT_TRACK": "1",
        "PONDER_TELEMETRY_DISABLED": "1",
    }


def install_peer(name):
    directory = PEER_DIRECTORY / name
    if name == "cryo":
        subprocess.run([sys.executable, "-m", "venv", directory], check=True)
        command = [directory / "bin/pip", "install", "--quiet", "--disable-pip-version-check"]
        subprocess.run([*command, CRYO_REQUIREMENT], check=True)
    elif name in ("envio", "ponder"):
        get_program_directory("postgres")
        shutil.copytree(SOURCE_DIRECTORY / name, directory, dirs_exist_ok=True)
        options = ["--ignore-scripts", "--no-package-lock", "--no-audit", "--no-fund", "--no-update-notifier"]
        subprocess.run(
            ["npm", "install", "--loglevel=error", *options],
            cwd=directory,
            env=os.environ | get_node_environment(),
            check=True,
        )
