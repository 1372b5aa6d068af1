"""Which etcd runs, and the options that differ between its releases, as `server/embed/config.go` has them."""

import os

import pytest
from rattler import Version, VersionSpec

from chainfill.supervisor import binaries, etcd_program
from chainfill.supervisor.binaries import InstallationError
from chainfill.supervisor.etcd_disk import read_disk_owner
from chainfill.supervisor.etcd_server import start_etcd
from chainfill.supervisor.plans import CommonOptions, plan_local_cluster
from tests.supervisor.nodes import NodeCluster

pytestmark = pytest.mark.slow

SKIP_SAN = "peer-skip-client-san-verification"


def write_program(directory, version):
    directory.mkdir(parents=True, exist_ok=True)
    (program := directory / "etcd").write_text(f'#!/bin/sh\necho "etcd Version: {version}"\necho "$@"\n')
    program.chmod(0o700)
    return program


@pytest.mark.parametrize(
    ("version", "expected"),
    [
        ("3.4.16", {f"--experimental-{SKIP_SAN}=true", "--max-snapshots=2"}),
        ("3.5.21", {f"--experimental-{SKIP_SAN}=true", "--max-snapshots=2"}),
        ("3.6.4", {f"--{SKIP_SAN}=true", "--max-snapshots=2"}),
        ("3.7.5", {f"--{SKIP_SAN}=true", "--max-snapshots=2"}),
        ("3.8.0-alpha.0", {f"--{SKIP_SAN}=true"}),
    ],
)
async def test_options_follow_the_version_of_etcd(tmp_path, version, expected):
    program, log_path = write_program(tmp_path, version), tmp_path / "etcd.log"
    [plan] = plan_local_cluster(CommonOptions(tmp_path, 8080, 1, 1, "127.0.0.1", None), 1).nodes

    process = await start_etcd(plan, program, tmp_path / "metadata", log_path, {}, is_new_cluster=True)

    assert await process.wait() == 0
    arguments = log_path.read_text().split()
    assert {item for item in arguments if SKIP_SAN in item or "max-snapshots" in item} == expected


@pytest.mark.parametrize(
    ("path_version", "cluster_version", "has_log", "expected"),
    [
        (None, None, False, (3, 7)),
        (None, None, True, (3, 5)),
        (None, (3, 4), True, (3, 4)),
        (None, (3, 6), False, (3, 6)),
        ("3.4.23", None, False, (3, 4)),
        ("3.6.11", (3, 5), True, (3, 6)),
        ("3.6.11", (3, 4), True, "one minor version at a time"),
        ("3.5.26", (3, 6), False, "is of etcd 3.6"),
    ],
)
async def test_cluster_keeps_its_minor_version_and_a_new_one_gets_the_newest(
    tmp_path, monkeypatch, caplog, path_version, cluster_version, has_log, expected
):
    async def install_package(spec):
        """The channel has no 3.4 any more, so the installed one has to be used."""
        versions = [
            item for item in ("3.5.26", "3.6.11", "3.7.1") if VersionSpec(spec[5:]).matches(Version(item))
        ]
        return write_program(tmp_path / "installed", versions[-1]).parent

    for module in (binaries, etcd_program):
        monkeypatch.setattr(module, "install_package", install_package)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setenv("PATH", str(tmp_path / "path"))
    prefix = tmp_path / "chainfill" / "packages" / "etcd-3.4.16-3.6"
    write_program(prefix / "bin", "3.4.16")
    (prefix / ".complete").touch()
    if path_version:
        write_program(tmp_path / "path", path_version)

    if isinstance(expected, str):
        with pytest.raises(InstallationError, match=expected):
            await etcd_program.find_etcd(cluster_version, has_log)
    else:
        program = await etcd_program.find_etcd(cluster_version, has_log)
        await etcd_program.log_outdated_etcd(program)
        assert binaries.read_version(program) == expected
        assert ("is outdated" in caplog.text) == (expected < (3, 6))


def test_member_refuses_an_etcd_that_skips_a_version_of_its_disk_or_its_peers(testbed):
    cluster = NodeCluster(testbed).start()
    node = cluster.peers[0]
    major, minor = read_disk_owner(node.directory / "metadata").cluster_version
    assert ("is outdated" in node.read_log()) == (minor < 6)
    directory = write_program(testbed.directory / "bin", f"{major}.{minor + 2}.0").parent
    cluster.peers[0].kill()
    node.replace_disk("metadata", None)
    for node in cluster.peers[:2]:
        node.environment["PATH"] = f"{directory}:{os.environ['PATH']}"
        assert node.start().process.wait(120) == 1
        assert "one minor version at a time" in node.read_log()
        cluster.kill()
