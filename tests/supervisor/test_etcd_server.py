"""The options that differ between etcd releases, as `server/embed/config.go` of each defines them."""

import pytest

from chainfill.supervisor.etcd_server import start_etcd
from chainfill.supervisor.plans import CommonOptions, plan_local_cluster

SKIP_SAN = "peer-skip-client-san-verification"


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
    program, log_path = tmp_path / "etcd", tmp_path / "etcd.log"
    program.write_text(f'#!/bin/sh\necho "etcd Version: {version}"\necho "$@"\n')
    program.chmod(0o700)
    [plan] = plan_local_cluster(CommonOptions(tmp_path, 8080, 1, 1, "127.0.0.1", None), 1).nodes

    process = await start_etcd(plan, program, tmp_path / "metadata", log_path, {}, is_new_cluster=True)

    assert await process.wait() == 0
    arguments = log_path.read_text().split()
    assert {item for item in arguments if SKIP_SAN in item or "max-snapshots" in item} == expected
