"""A simulator and several `chainfill node` commands on this machine."""

import contextlib
import json
import os
import re
import subprocess
import sys
import time
from pathlib import Path

from chainfill.testbed.api_client import ApiClient
from chainfill.testbed.ports import PortRange
from chainfill.testbed.simulator import Simulator
from chainfill.testbed.verification import GroundTruthMismatchError, verify_ranges
from chainfill.testbed.waiting import WaitTimeoutError, wait_until
from tests.promises.configs import OTHER_CHAINS_MARKER, VIEW_CONFIG
from tests.promises.derived import add_derived_config
from tests.promises.node import METADATA_NODE_COUNT, START_TIMEOUT_SECONDS, Node

PLANTED_BUGS_DIRECTORY = Path(__file__).with_name("planted_bugs")
REPOSITORY_DIRECTORY = Path(__file__).parents[2]
SECRET = "promise-checker-cluster-secret-0123456789"
OTHER_SETTINGS = {"chain.block_time": 1, "chain.live_events_per_block": 5}
SUBNET = "192.168.231"
UNUSED_LINK_ADDRESS = "02:00:00:00:00:ff"


def run_command(command):
    return subprocess.run(command.split(), check=True, stdout=subprocess.PIPE, text=True).stdout


class IsolatedMachines:
    """A network namespace and a small file system for each node, inside the caller's own namespaces."""

    def __init__(self, cleanups, node_count):
        links = [link["ifname"] for link in json.loads(run_command("ip -json link")) if "UP" in link["flags"]]
        assert not links, f"run this under `unshare --net --mount`; found the active interfaces {links}"
        self._cleanups = cleanups
        self.client_host = f"{SUBNET}.254"
        self.hosts = [f"{SUBNET}.{index + 1}" for index in range(node_count)]
        run_command("ip link set lo up")
        run_command("ip link add bridge0 type bridge")
        run_command(f"ip address add {self.client_host}/24 dev bridge0")
        run_command("ip link set bridge0 up")
        self.prefixes = [self._create_namespace(index) for index in range(node_count)]

    def _create_namespace(self, index):
        holder = self._cleanups.enter_context(
            subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
        )
        while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        prefix = f"nsenter --net --target {holder.pid}"
        run_command(f"ip link add port{index} type veth peer name eth0 netns {holder.pid}")
        run_command(f"ip link set port{index} master bridge0 up")
        run_command(f"{prefix} ip address add {self.hosts[index]}/24 dev eth0")
        run_command(f"{prefix} ip link set eth0 up")
        run_command(f"{prefix} ip link set lo up")
        return prefix

    def mount_disk(self, directory):
        directory.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "disk", directory], check=True)
        self._cleanups.callback(subprocess.run, ["umount", "--lazy", directory], check=True)

    @contextlib.contextmanager
    def limit_link(self, index):
        commands = [
            f"tc qdisc {{}} dev port{index} root",
            f"{self.prefixes[index]} tc qdisc {{}} dev eth0 root",
        ]
        for command in commands:
            run_command(f"{command.format('add')} tbf rate 2mbit burst 32k latency 100ms")
        try:
            yield
        finally:
            for command in commands:
                run_command(command.format("delete"))

    @contextlib.contextmanager
    def drop_packets(self, links):
        """Silently lose what each (sender, receiver) pair of node indexes sends. Clients reach all nodes."""
        commands = [
            f"{self.prefixes[sender]} ip neighbor {{}} {self.hosts[receiver]} dev eth0"
            for sender, receiver in links
        ]
        for command in commands:
            run_command(f"{command.format('replace')} lladdr {UNUSED_LINK_ADDRESS} nud permanent")
        try:
            yield
        finally:
            for command in commands:
                run_command(command.format("delete"))


class Deployment:
    def __init__(
        self,
        cleanups,
        directory,
        seed,
        settings,
        is_isolated=False,
        planted_bug=None,
        changes_config=False,
        endpoints=(),
        is_public=True,
        collection_interval=None,
        node_options=(),
        node_count=METADATA_NODE_COUNT,
        required_assurance=None,
        block_check_rate=None,
        has_other_chains=False,
        has_derived_data=False,
        zone_count=0,
        profiles=(),
        has_websocket=False,
    ):
        """`settings`, `profiles` and `endpoints` are the simulator's.

        planted_bugs/sitecustomize.py applies `planted_bug`, and `collection_interval` in seconds.
        """
        self.directory = directory
        self.machines = IsolatedMachines(cleanups, node_count) if is_isolated else None
        host = self.machines.client_host if self.machines else "127.0.0.1"
        arguments = ["--host", host, *(f"--endpoint={profiles}" for profiles in endpoints)]
        self.simulator = cleanups.enter_context(
            Simulator(
                directory, ",".join(["small,nested", *profiles]), settings, seed=seed, arguments=arguments
            )
        )
        config = self.simulator.config_path.read_text()
        if required_assurance:
            config = config.replace("chain_id =", f'required_assurance = "{required_assurance}"\nchain_id =')
        endpoint_keys = [r'websocket_url = "ws\1"'] if has_websocket else []
        endpoint_keys += [f"block_check_calls_per_second = {block_check_rate}"] if block_check_rate else []
        if endpoint_keys:
            endpoint = rf'{{ url = "http\1", {", ".join(endpoint_keys)} }}'
            config = re.sub(r'"http(://[^"]+/rpc/[^"]+)"', endpoint, config)
        if has_derived_data:
            config = add_derived_config(config)
        config += f"{VIEW_CONFIG}\n[api]\npublic = {json.dumps(is_public)}\n"
        self.other_chains = []
        if has_other_chains:
            (directory / "others").mkdir()
            others = cleanups.enter_context(
                Simulator(
                    directory / "others",
                    "six-chains,reorgs",
                    OTHER_SETTINGS,
                    seed=seed,
                    scale=0.005,
                    arguments=["--host", host],
                )
            )
            self.other_chains = others.chains
            config += OTHER_CHAINS_MARKER + re.sub(
                r'(\[sources\.|source = ")', r"\1Other", others.config_path.read_text()
            )
        self.simulator.config_path.write_text(config)
        ports = cleanups.enter_context(contextlib.ExitStack())
        port_range = PortRange()
        ports.callback(port_range.release)
        hosts = self.machines.hosts if self.machines else [host] * node_count
        addresses = [f"{host}:{port_range.first_port + index}" for index, host in enumerate(hosts)]
        self.api_urls = [f"http://{address}" for address in addresses]
        peers = [f"n{index}={address}" for index, address in enumerate(addresses)]
        environment = {"CHAINFILL_SECRET": SECRET}
        self.marker_path = directory / "patches-are-applied"
        self.is_patched = bool(planted_bug or collection_interval)
        if self.is_patched:
            search_path = [
                str(PLANTED_BUGS_DIRECTORY),
                str(REPOSITORY_DIRECTORY),
                os.environ.get("PYTHONPATH"),
            ]
            environment["PYTHONPATH"] = os.pathsep.join(filter(None, search_path))
            environment["PLANTED_BUG"] = planted_bug or ""
            environment["COLLECTION_INTERVAL_SECONDS"] = str(collection_interval or "")
            environment["PLANTED_BUG_MARKER"] = str(self.marker_path)
        self.indexes = list(range(node_count))
        self.zones = [self.indexes[zone::zone_count] for zone in range(zone_count)]
        self.nodes = []
        for index, host in enumerate(hosts):
            name, command = (
                f"n{index}",
                [sys.executable, "-m", "chainfill", "node", str(self.simulator.config_path)],
            )
            command += ["--peers", ",".join(peers[:METADATA_NODE_COUNT]), "--storage-peers", ",".join(peers)]
            command += ["--bind", host, "--workers", "1", *node_options]
            command += ["--zone", f"zone{index % zone_count}"] if zone_count else []
            disk_directory = directory / name / "disk"
            if self.machines:
                self.machines.mount_disk(disk_directory)
                command = self.machines.prefixes[index].split() + command
            node = Node.create(
                directory / name,
                disk_directory,
                name,
                self.api_urls[index],
                command,
                changes_config,
                environment,
            )
            cleanups.callback(node.kill)
            node.start()
            self.nodes.append(node)
        self.api_key = None if is_public else self.nodes[0].create_api_key("checker")[1]
        self.revoked_key = None if is_public else self.nodes[0].create_revoked_key()

    def compare_chain(self, chain):
        """Stop `chain`, and return None once every server has its events, or else the difference."""
        chain.run_action("pause")
        status = chain.run_action("mine", blocks=16)
        try:
            for client in (ApiClient(url, chain.chain, self.api_key) for url in self.api_urls):
                wait_until(
                    lambda client=client: (
                        (client.get_status() or {}).get("watermark_hash") == status["head_hash"]
                    ),
                    f"the head of chain {chain.chain}",
                    START_TIMEOUT_SECONDS,
                )
                verify_ranges([client], [chain], [(0, status["head_block"])])
        except (WaitTimeoutError, GroundTruthMismatchError) as error:
            return str(error)
        return None
