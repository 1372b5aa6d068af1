"""`chainfill simulate` as a background command, and a client of its control interface."""

import json
import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

from chainfill.testbed.api_client import Json
from chainfill.testbed.http import request_json
from chainfill.testbed.processes import CHAINFILL_COMMAND, BackgroundProcess
from chainfill.testbed.waiting import wait_until

START_TIMEOUT_SECONDS = 300
"""Includes the first compilation of the kernels."""


@dataclass(frozen=True)
class SimulatorClient:
    """Controls one simulated chain. docs/simulator.md lists the resources and actions."""

    url: str
    chain: str = "sim"

    def get(self, resource: str, **parameters: Any) -> Json:
        result: Json = request_json(f"{self.url}/control/{self.chain}/{resource}", parameters)
        return result

    def post(self, resource: str, **fields: Any) -> Json:
        result: Json = request_json(f"{self.url}/control/{self.chain}/{resource}", body=fields)
        return result

    def get_status(self) -> Json:
        status: Json = request_json(f"{self.url}/control/{self.chain}")
        return status

    def run_action(self, action: str, **fields: Any) -> Json:
        return self.post("actions", action=action, **fields)

    def list_events(self, **parameters: Any) -> list[Json]:
        return list(self.get("events", **parameters)["events"])

    def list_children(self, **parameters: Any) -> list[Json]:
        return list(self.get("children", **parameters)["children"])

    def list_reorgs(self) -> list[Json]:
        return list(self.get("reorgs")["reorgs"])


def list_simulated_chains(url: str) -> list[SimulatorClient]:
    return [SimulatorClient(url, chain) for chain in request_json(f"{url}/control")["chains"]]


def add_chain_setting(config_path: Path, key: str, value: str | bool) -> Path:
    """Add `key` to each chain of a simulator's config file, and return `config_path`."""
    line = f"{key} = {json.dumps(value)}"
    config_path.write_text(config_path.read_text().replace("chain_id =", f"{line}\nchain_id ="))
    return config_path


def enable_timestamp_rules(config_path: Path) -> Path:
    return add_chain_setting(config_path, "timestamp_rules", True)


class Simulator:
    """Serves once constructed. `settings` are `--set` options, such as {"chain.block_time": 0.2}."""

    def __init__(
        self,
        directory: Path,
        profile: str = "small",
        settings: Mapping[str, object] | None = None,
        *,
        seed: int = 1,
        scale: float = 1,
        node_count: int = 1,
        cores: Sequence[int] = (),
        arguments: Sequence[str] = (),
    ) -> None:
        self.config_path = directory / "chainfill.toml"
        command = [*CHAINFILL_COMMAND, "simulate", "--profile", profile, "--port", "0"]
        command += ["--seed", str(seed), "--scale", str(scale), "--nodes", str(node_count)]
        command += ["--write-config", str(self.config_path), *arguments]
        for key, value in (settings or {}).items():
            command += ["--set", f"{key}={json.dumps(value)}"]
        log_path = directory / "simulator.log"
        log_path.unlink(missing_ok=True)
        self.process = BackgroundProcess(command, log_path, cores=cores)
        try:
            self.url = wait_until(self._read_url, "the simulator to start", START_TIMEOUT_SECONDS)
            self.chains = list_simulated_chains(self.url)
        except BaseException:
            self.close()
            raise
        self.chain = self.chains[0]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _read_url(self) -> str | None:
        self.process.check_running()
        match = re.search(r"Simulator ready at (\S+)", self.process.read_log())
        return match[1] if match else None

    def close(self) -> None:
        self.process.kill()
