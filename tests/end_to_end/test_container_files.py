"""Runs the commands of deploy/Dockerfile and deploy/compose.yaml without a container engine.

Absolute paths move below a temporary root, and the containers' addresses become loopback ports.
"""

import json
import os
import re
import shlex
import shutil
import subprocess
import sys
import sysconfig
import tomllib
from pathlib import Path

import pytest
import yaml

from chainfill.testbed.api_client import ApiClient
from chainfill.testbed.ports import PortRange
from chainfill.testbed.processes import BackgroundProcess
from chainfill.testbed.verification import verify_ranges
from chainfill.testbed.waiting import wait_until

ROOT = Path(__file__).parents[2]
PROJECT = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
SERVICES = yaml.safe_load((ROOT / "deploy" / "compose.yaml").read_text())["services"]
ENVIRONMENT = {"PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"}
TIMEOUT_SECONDS = 300


def list_arguments(instruction):
    text = (ROOT / "deploy" / "Dockerfile").read_text().replace("\\\n", "")
    return re.findall(rf"^{instruction} +(.*)", text, re.MULTILINE)


def relocate_paths(text, root):
    return re.sub(r"(?<![\w/.])/(?=usr/src|opt|etc|var)", f"{root}/", text)


def list_files(directory):
    paths = (path for path in directory.rglob("*") if path.is_file() and "__pycache__" not in path.parts)
    return {path.relative_to(directory) for path in paths}


@pytest.mark.slow
def test_dockerfile_installs_every_file_of_the_package(tmp_path):
    context = re.findall(r"^!(.*)", (ROOT / "deploy" / "Dockerfile.dockerignore").read_text(), re.MULTILINE)
    for *sources, target in map(shlex.split, list_arguments("COPY")):
        assert set(sources) <= set(context)
        (directory := Path(relocate_paths(target, tmp_path))).mkdir(parents=True)
        for source in (ROOT / name for name in sources):
            if source.is_dir():
                ignore = shutil.ignore_patterns("__pycache__")
                shutil.copytree(source, directory, ignore=ignore, dirs_exist_ok=True)
            else:
                shutil.copy(source, directory)
    # The other commands need root. The dependencies are those of the running environment.
    [command] = (command for command in list_arguments("RUN") if "pip install" in command)
    command = f"{relocate_paths(command, tmp_path)} --no-deps --no-compile"
    subprocess.run(command, shell=True, check=True, cwd=tmp_path, env=os.environ | ENVIRONMENT)

    prefix = Path(relocate_paths(re.search(r"PATH=(.*)/bin:", list_arguments("ENV")[0])[1], tmp_path))
    packages_directory = Path(sysconfig.get_path("purelib", "venv", {"base": str(prefix)}))
    assert list_files(packages_directory / "chainfill") == list_files(ROOT / "src" / "chainfill")
    (packages_directory / "dependencies.pth").write_text(sysconfig.get_path("purelib"))
    [program] = json.loads(list_arguments("ENTRYPOINT")[0])
    output = subprocess.check_output([prefix / "bin" / program, "--version"], cwd=tmp_path, text=True)
    assert output == f"chainfill {PROJECT['version']}\n"


def test_compose_commands_form_a_cluster_with_an_exact_digest(testbed):
    """The program is that of the running environment, whose kernels are already compiled."""
    simulator = testbed.start_simulator("small", {"chain.block_time": 0})
    port_range = PortRange()
    testbed.call_on_exit(port_range.release)
    ports = {name: port_range.first_port + index for index, name in enumerate(SERVICES)}
    replacements = {
        ",".join(SERVICES): ",".join(f"{name}=127.0.0.1:{port}" for name, port in ports.items()),
        "0.0.0.0": "127.0.0.1",
    }
    entrypoint = json.loads(list_arguments("ENTRYPOINT")[0])
    [working_directory], [exposed_port] = list_arguments("WORKDIR"), list_arguments("EXPOSE")
    nodes, prefixes = [], []
    for name, service in SERVICES.items():
        root, (config_mount, volume) = testbed.directory / name, service["volumes"]
        assert volume == f"{name}:{working_directory}"
        assert service["ports"][0].endswith(f":{exposed_port}")
        for path in (config_mount["target"], working_directory):
            Path(relocate_paths(path, root)).mkdir(parents=True)
        shutil.copy(simulator.config_path, relocate_paths(config_mount["target"], root))
        arguments = shlex.split(relocate_paths(service["command"], root))
        prefixes.append(["env", "-C", relocate_paths(working_directory, root), *entrypoint])
        command = [*prefixes[-1], *(replacements.get(argument, argument) for argument in arguments)]
        environment = ENVIRONMENT | {"CHAINFILL_SECRET": "5" * 64}
        nodes.append(BackgroundProcess(command, root / "node.log", environment))
        testbed.call_on_exit(nodes[-1].kill)

    head = simulator.chain.get_status()
    clients = [ApiClient(f"http://127.0.0.1:{port}", "sim") for port in ports.values()]

    def has_reached_head():
        for node in nodes:
            node.check_running()
        return all((client.get_status() or {}).get("watermark") == head["head_block"] for client in clients)

    wait_until(has_reached_head, "the head on all nodes", TIMEOUT_SECONDS)
    event_count = verify_ranges(clients, [simulator.chain], [(0, head["finalized_block"])] * len(clients))
    assert event_count > 0

    health_check = list_arguments("HEALTHCHECK")[0].partition("CMD ")[2]
    health_check = json.loads(health_check.replace(f":{exposed_port}", f":{ports['alpha']}"))
    wait_until(
        lambda: subprocess.run(health_check, env=os.environ | ENVIRONMENT).returncode == 0,
        "a passing health check",
        TIMEOUT_SECONDS,
    )
    # As in `docker compose exec alpha chainfill keys list`.
    subprocess.run([*prefixes[0], "keys", "list"], check=True, env=os.environ | ENVIRONMENT)
