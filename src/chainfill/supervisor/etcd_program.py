"""Chooses the etcd program for a member.

etcd upgrades only by one minor version at a time, from a recent patch release and on all members in turn.
So a cluster keeps its minor version until the operator puts the next one on PATH.
"""

import asyncio
import logging
import shutil
from pathlib import Path

from chainfill.supervisor.binaries import (
    InstallationError,
    Version,
    find_program,
    format_version,
    install_package,
    list_installed_programs,
    read_version,
)

logger = logging.getLogger(__name__)

MIN_CURRENT_VERSION = (3, 6)
UNRECORDED_PACKAGE_SPEC = "etcd >=3.4.16,<3.6"
"""What the releases installed that did not record the version of a member's disk."""


async def find_etcd(cluster_version: Version | None, has_log: bool) -> Path:
    """Return a program for a cluster with `cluster_version`, or the newest if there is no cluster yet."""
    if shutil.which("etcd") is not None or (cluster_version is None and not has_log):
        program = await find_program("etcd")
    elif cluster_version is None:
        program = await install_package(UNRECORDED_PACKAGE_SPEC) / "etcd"
    else:
        for program in list_installed_programs("etcd"):
            if await asyncio.to_thread(read_version, program) == cluster_version:
                return program
        program = await install_package(f"etcd {format_version(cluster_version)}.*") / "etcd"
    version = await asyncio.to_thread(read_version, program)
    if version and cluster_version:
        next_version = cluster_version[0], cluster_version[1] + 1
        if not cluster_version <= version <= next_version:
            raise InstallationError(
                f"{program} has version {format_version(version)}, and this cluster's metadata is of etcd "
                f"{format_version(cluster_version)}. Put that version or {format_version(next_version)} on "
                "PATH: etcd upgrades by one minor version at a time."
            )
    return program


async def log_outdated_etcd(program: Path) -> None:
    version = await asyncio.to_thread(read_version, program)
    if version and version < MIN_CURRENT_VERSION:
        logger.warning(
            "etcd %s (%s) is outdated, and lacks later fixes. Put etcd %s or later on PATH; "
            "see 'etcd versions' in docs/deployment.md for an existing cluster.",
            format_version(version),
            program,
            format_version(MIN_CURRENT_VERSION),
        )
