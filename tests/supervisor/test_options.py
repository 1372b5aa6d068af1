"""Mistakes in the options of `chainfill node` get one message that names the cause."""

import subprocess
import sys

import pytest
from typer.testing import CliRunner

from chainfill.cli import run
from chainfill.cli.main import app
from chainfill.runtime.errors import ChainfillError
from chainfill.supervisor import plans
from chainfill.supervisor.credentials import read_secret
from chainfill.supervisor.topology import Peer, Role, parse_peers

SECRET = "0123456789abcdef"
LOCAL_PEERS = "--peers=a=127.0.0.1:9000,b=127.0.0.1:9001,c=127.0.0.1:9002"
REMOTE_PEERS = "--peers=a=192.0.2.1,b=192.0.2.2,c=192.0.2.3"


@pytest.fixture
def plan_node(monkeypatch):
    """Returns the plan for some options. Nothing is started and no address is contacted."""
    plans = []
    monkeypatch.setattr(run, "_supervise_deployment", lambda _, plan, *rest: plans.extend(plan().nodes))

    def plan_node(*options, secret=SECRET):
        arguments = ["node", "config.toml", *options]
        CliRunner().invoke(app, arguments, env={"CHAINFILL_SECRET": secret}, catch_exceptions=False)
        return plans.pop()

    return plan_node


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--name=a"], "--peers is required"),
        (["--name=a/b", LOCAL_PEERS], "--name 'a/b' must consist of"),
        (["--name=a", "--peers=http://a"], "'http://a' is not of the form"),
        (["--name=a", "--peers=a=127.0.0.1,b=127.0.0.1"], "repeats the name or the address"),
        (["--name=a", "--peers=a=127.0.0.1:65500"], "port 65500 must be between"),
        (["--name=a", LOCAL_PEERS, "--port=9100"], "the peer list gives a port 9000"),
        (["--name=a", LOCAL_PEERS, "--roles=wroker"], "must list one or more of metadata"),
        (["--name=a", LOCAL_PEERS, "--roles=storage"], "must include metadata"),
        (["--name=a", LOCAL_PEERS, "--roles=metadata"], "must include storage"),
        (["--name=d", LOCAL_PEERS, "--roles=metadata"], "needs d to be in --peers"),
        (["--name=a", REMOTE_PEERS], "listens only on 127.0.0.1"),
        (["--name=a", LOCAL_PEERS, "--s3-endpoint=http://127.0.0.1"], "needs --s3-bucket"),
        (["--name=a", LOCAL_PEERS, "--etcd=http://root:hunter2@127.0.0.1"], "URL 1 must start with"),
    ],
)
def test_mistake_is_named(plan_node, options, message):
    with pytest.raises(ChainfillError, match=message) as error:
        plan_node(*options)
    assert "hunter2" not in str(error.value)


def test_default_roles_follow_the_peer_lists(plan_node):
    lists = [REMOTE_PEERS, "--storage-peers=c=192.0.2.3,d=192.0.2.4,e=192.0.2.5", "--bind=192.0.2.9"]
    indexer_roles = {Role.COORDINATOR, Role.WORKER, Role.API}
    assert plan_node("--name=a", *lists).roles == indexer_roles | {Role.METADATA}
    assert plan_node("--name=c", *lists).roles == set(Role)
    assert plan_node("--name=d", *lists).roles == indexer_roles | {Role.STORAGE}
    assert plan_node("--name=f", *lists).roles == indexer_roles
    assert plan_node("--name=f", *lists).peer == Peer("f", "192.0.2.9", 8080)


def test_worker_needs_no_bind_address(plan_node):
    assert plan_node("--name=d", REMOTE_PEERS, "--roles=worker").bind_host == "127.0.0.1"


def test_peer_forms():
    expected = (
        Peer("a", "a", 80),
        Peer("b", "h", 81),
        Peer("c", "i", 80),
        Peer("d.example", "d.example", 82),
    )
    assert parse_peers("--peers", "d.example:82, c=i,a,b=h:81,", 80) == expected


def test_secret_is_required_and_independent_of_the_editor(plan_node, tmp_path):
    with pytest.raises(ChainfillError, match="at least 16 characters"):
        plan_node("--name=a", LOCAL_PEERS, secret="short")
    (tmp_path / "secret").write_bytes(b"\xef\xbb\xbf" + SECRET.encode() + b"\r\n")
    assert read_secret(tmp_path / "secret", None) == SECRET


@pytest.mark.slow
def test_help_imports_no_heavy_package():
    program = "import sys, chainfill.cli.main; print(*sys.modules)"
    modules = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True).stdout.split()
    assert "chainfill.cli.run" in modules
    assert {"numpy", "numba", "pyarrow", "aiohttp", "duckdb"}.isdisjoint(modules)


@pytest.mark.parametrize(("worker_count", "expected_niceness"), [(8, 0), (9, 19)])
def test_workers_that_far_outnumber_the_cores_yield_to_their_leader(
    tmp_path, monkeypatch, worker_count, expected_niceness
):
    monkeypatch.setattr(plans, "count_usable_cores", lambda: 4)
    options = plans.CommonOptions(tmp_path, 8080, worker_count, 1, "127.0.0.1", None)
    nodes = *plans.plan_local_cluster(options, 3).nodes, *plans.plan_embedded(options).nodes
    assert {node.worker_niceness for node in nodes} == {expected_niceness}
