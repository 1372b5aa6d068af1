"""One `chainfill node` command, and the faults that need nothing but its machine.

Its state is in files, so that it outlasts a power loss that ends the process which injects the faults.
"""

import contextlib
import errno
import itertools
import json
import os
import re
import shutil
import subprocess
import time
import zlib
from pathlib import Path

import psutil

from chainfill.supervisor.data_directory import read_store_locations
from chainfill.testbed.waiting import wait_until
from tests.promises.configs import create_config

METADATA_NODE_COUNT = 3
"""The first nodes are the etcd members. All nodes have every other role."""
FAULT_SECONDS = (2, 4, 7)
SLOW_FAULT_FACTOR = 3
"""A handover takes up to 10 s, so slow machines last longer than the other faults."""
SLOW_PAUSE_SECONDS = 0.3
ROLES = ("metadata", "storage", "coordinator", "worker", "api", "lookup", "task", "index")
DISK_ROLES = ("metadata", "storage", "api")
FILLER_FILE_NAME = "filler"
APPLY_TIMEOUT_SECONDS = 20
START_TIMEOUT_SECONDS = 300
"""Includes the first compilation of the kernels and the installation of etcd."""


def is_running(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def apply_to_processes(action, processes):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            action(process)


class Node:
    """A `role` of None is the whole node, its supervisor included."""

    def __init__(self, state_directory):
        self._state_directory = state_directory
        self._settings = json.loads((state_directory / "node.json").read_text())
        self._disk_directory = Path(self._settings["disk_directory"])
        self._data_directory = self._disk_directory / "data"
        self.api_url = self._settings["api_url"]
        self.name = self._settings["name"]

    @classmethod
    def create(
        cls, state_directory, disk_directory, name, api_url, command, changes_config, environment=None
    ):
        """`command` lacks --name and --data-dir. The faults change only what is in `disk_directory`.

        With `changes_config`, the node starts with the `initial` variant of the config in `command`.
        """
        state_directory.mkdir(parents=True, exist_ok=True)
        disk_directory.mkdir(parents=True, exist_ok=True)
        command, config_index = list(command), command.index("node") + 1
        full_config = Path(command[config_index]).read_text()
        if changes_config:
            command[config_index] = str(state_directory / "initial.toml")
            Path(command[config_index]).write_text(create_config(full_config, "initial"))
        settings = {
            "full_config": full_config,
            "disk_directory": str(disk_directory),
            "name": name,
            "api_url": api_url,
            "command": [*command, "--name", name, "--data-dir", str(disk_directory / "data")],
            "environment": environment or {},
        }
        (state_directory / "node.json").write_text(json.dumps(settings))
        return cls(state_directory)

    def start(self, *options):
        if self.list_processes():
            return
        # A power loss may have interrupted `fill_disk`.
        (self._disk_directory / FILLER_FILE_NAME).unlink(missing_ok=True)
        with (self._state_directory / "node.log").open("ab") as log_file:
            process = psutil.Popen(
                [*self._settings["command"], *options],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env=os.environ
                | self._settings["environment"]
                | {"PROMISES_NODE": str(self._state_directory)},
                start_new_session=True,
            )
        (self._state_directory / "pid").write_text(str(process.pid))

    def _build_command(self, *arguments):
        command = self._settings["command"]
        return [*command[: command.index("node")], *arguments, "--data-dir", self._data_directory]

    def create_api_key(self, name_prefix):
        """Return its name and the key, once the cluster has formed."""
        # An attempt that fails may still have taken its name.
        names = (f"{name_prefix}{index}" for index in itertools.count())

        def run_create_command():
            command = self._build_command("keys", "create", name := next(names), "--rate", "100000")
            key = subprocess.run(command, capture_output=True, text=True, check=False).stdout.strip()
            return key and (name, key)

        return wait_until(run_create_command, "an API key", START_TIMEOUT_SECONDS)

    def create_revoked_key(self):
        name, key = self.create_api_key("revoked")
        wait_until(
            lambda: not self.run_command("keys", "revoke", name, timeout=START_TIMEOUT_SECONDS),
            f"the revocation of the key {name}",
            START_TIMEOUT_SECONDS,
        )
        return key

    def run_command(self, *arguments, timeout):
        """Return None if `chainfill` exits with 0, and otherwise a description of the failure."""
        command = self._build_command(*arguments)
        try:
            output, failure = (
                subprocess.check_output(command, stderr=subprocess.STDOUT, timeout=timeout),
                None,
            )
        except subprocess.SubprocessError as error:
            output = error.output or b""
            failure = f"{type(error).__name__}: {output.decode()}"
        with (self._state_directory / "commands.log").open("a") as log_file:
            print(f"{time.time():.3f}", *arguments, failure or output.decode(), file=log_file)
        return failure

    def write_config(self, variant, seed):
        path = self._state_directory / "applied.toml"
        path.write_text(create_config(self._settings["full_config"], variant, seed))
        return path

    def apply_config(self, variant, seed):
        """Return whether `chainfill apply` confirmed the change. If not, it may still take effect."""
        return not self.run_command("apply", self.write_config(variant, seed), timeout=APPLY_TIMEOUT_SECONDS)

    def delete_directory(self, name):
        """`name` is in the data directory of the stopped node."""
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(self._data_directory / name)

    def list_stored_objects(self):
        paths = (self._data_directory / "storage" / "segments").glob("*/*/*")
        return {path.relative_to(self._data_directory) for path in paths}

    def read_metadata_location(self):
        return read_store_locations(self._data_directory).metadata

    def _read_log(self):
        return (self._state_directory / "node.log").read_text(errors="replace")

    def count_deleted_objects(self):
        return sum(map(int, re.findall(r"Deleted (\d+) unreferenced objects", self._read_log())))

    def count_rollbacks(self):
        return self._read_log().count(" rolled back to block ")

    def has_open_term(self):
        """Whether the coordinator has logged the start of its last term, but not its end."""
        messages = re.findall(r"leads term|Term \d+ has ended", self._read_log())
        return messages[-1:] == ["leads term"]

    def _read_roles(self):
        with contextlib.suppress(FileNotFoundError, json.JSONDecodeError):
            return json.loads((self._data_directory / "processes.json").read_text())
        return []

    def list_processes(self, role=None):
        """The supervisor comes first. Its environment tells it from a process that reuses its id."""
        try:
            supervisor = psutil.Process(int((self._state_directory / "pid").read_text()))
            if supervisor.environ().get("PROMISES_NODE") != str(self._state_directory):
                return []
            if role is None:
                return [supervisor, *supervisor.children(recursive=True)]
        except (FileNotFoundError, ProcessLookupError, psutil.NoSuchProcess):
            return []
        processes = []
        for entry in self._read_roles():
            with contextlib.suppress(psutil.NoSuchProcess):
                if entry["role"] == role and supervisor in psutil.Process(entry["pid"]).parents():
                    processes.append(psutil.Process(entry["pid"]))
        return processes

    def pause(self, role=None):
        """Return the processes that were paused."""
        # The second listing includes what the supervisor started during the first.
        apply_to_processes(psutil.Process.suspend, self.list_processes(role))
        processes = self.list_processes(role)
        apply_to_processes(psutil.Process.suspend, processes)
        return processes

    def resume(self, role=None):
        apply_to_processes(psutil.Process.resume, self.list_processes(role))

    def slow_down(self, role, seconds):
        """Pause the processes for most of the time, but never for long enough to miss a heartbeat."""
        deadline, processes = time.monotonic() + seconds, self.list_processes(role)
        while time.monotonic() < deadline:
            apply_to_processes(psutil.Process.suspend, processes)
            time.sleep(SLOW_PAUSE_SECONDS)
            apply_to_processes(psutil.Process.resume, processes)
            time.sleep(SLOW_PAUSE_SECONDS / 15)
        return bool(processes)

    def kill(self, role=None):
        """Return the processes that were killed. The supervisor restarts a single role."""
        processes = self.pause(role)
        apply_to_processes(psutil.Process.kill, processes)
        while any(map(is_running, processes)):
            time.sleep(0.01)
        return processes

    def _get_directory(self, role):
        """Remembered, because a node that is starting does not list all its processes yet."""
        path = self._state_directory / "directories.json"
        directories = json.loads(path.read_text()) if path.exists() else {}
        directories |= {entry["role"]: entry["data_directory"] for entry in self._read_roles()}
        path.write_text(json.dumps(directories))
        directory = directories.get(role) if role else self._data_directory
        return Path(directory) if directory and Path(directory).exists() else None

    def _get_old_directory(self, role):
        return self._disk_directory / f"old-{role or 'node'}"

    def save_disk(self, role=None):
        """Keep a crash-consistent copy for `replace_disk`, unless there is one."""
        directory, old_directory = self._get_directory(role), self._get_old_directory(role)
        if directory and not old_directory.exists():
            copy_directory = self._disk_directory / "copy"
            shutil.rmtree(copy_directory, ignore_errors=True)
            self.pause()
            try:
                subprocess.run(["cp", "-a", "--sparse=always", directory, copy_directory], check=True)
            finally:
                self.resume()
            # A later power loss must not take from the copy what the node had made durable.
            subprocess.run(["find", copy_directory, "-type", "f,d", "-exec", "sync", "{}", "+"], check=True)
            copy_directory.rename(old_directory)

    def replace_disk(self, role, is_empty):
        """Restart on an empty disk or on the saved one. The removed disk becomes the saved one."""
        directory, old_directory = self._get_directory(role), self._get_old_directory(role)
        if not directory or not (is_empty or old_directory.exists()):
            return False
        self.kill()
        shutil.rmtree(self._disk_directory / "removed", ignore_errors=True)
        removed_directory = directory.rename(self._disk_directory / "removed")
        if not is_empty:
            old_directory.rename(directory)
        shutil.rmtree(old_directory, ignore_errors=True)
        removed_directory.rename(old_directory)
        self.start()
        return True

    @contextlib.contextmanager
    def fill_disk(self):
        assert self._disk_directory.is_mount(), f"{self._disk_directory} is not a file system of its own"
        path = self._disk_directory / FILLER_FILE_NAME
        try:
            with path.open("wb") as file:
                size, step = 0, 1 << 34
                while step >= 4096:
                    try:
                        os.posix_fallocate(file.fileno(), size, step)
                        size += step
                    except OSError as error:
                        if error.errno != errno.ENOSPC:
                            raise
                        step //= 2
            yield
        finally:
            path.unlink(missing_ok=True)

    def _list_files(self, role, pattern):
        directory = self._get_directory(role)
        return [path for path in directory.glob(pattern) if path.is_file()] if directory else []

    def flip_bits(self, role, seed):
        """Damage two stored or cached files. The same `seed` picks the same files on every node."""
        if role == "storage":
            paths = self._list_files("storage", "segments/*/*/*")
        else:
            paths = self._list_files("api", "objects/*") + self._list_files("api", "index/*/*.*")
            paths += self._list_files("api", "api/*/views/*/*/*.layer")[:1]
        checksums = sorted((zlib.crc32(f"{seed} {path.name}".encode()), path) for path in paths)
        flip_count = 0
        for checksum, path in checksums[:2]:
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                if size := os.fstat(file.fileno()).st_size:
                    (byte,) = os.pread(file.fileno(), 1, checksum % size)
                    flip_count += os.pwrite(file.fileno(), bytes([byte ^ 0x10]), checksum % size)
        if role == "storage":
            # Readers would otherwise never ask the store for the damaged objects.
            for path in self._list_files("api", "objects/*"):
                path.unlink(missing_ok=True)
            for reader_role in ("api", "lookup", "task"):
                self.kill(reader_role)
        return flip_count > 0

    def inject_fault(self, kind, role, seconds, seed):
        """Inject one of `NODE_FAULTS` and end it. Return False if it found nothing to act on."""
        if kind == "kill":
            processes = self.kill(role)
            if role is None:
                time.sleep(seconds)
                self.start()
            return bool(processes)
        if kind == "pause":
            processes = self.pause(role)
            time.sleep(seconds)
            apply_to_processes(psutil.Process.resume, processes)
            return bool(processes)
        if kind == "slow":
            return self.slow_down(role, SLOW_FAULT_FACTOR * seconds)
        if kind == "terminate":
            apply_to_processes(psutil.Process.terminate, processes := self.list_processes(role))
            return bool(processes)
        if kind == "full-disk":
            with self.fill_disk():
                time.sleep(seconds)
            return True
        if kind == "flip-bits":
            return self.flip_bits(role, seed)
        if kind == "old-disk" and not self._get_old_directory(role).exists():
            self.save_disk(role)
            time.sleep(seconds)
        return self.replace_disk(role, is_empty=kind == "empty-disk")


NODE_FAULTS = {
    "kill": (None, *ROLES),
    "pause": (None, *ROLES),
    "empty-disk": (None, *DISK_ROLES),
    "old-disk": (None, *DISK_ROLES),
    "flip-bits": ("storage", "api"),
    "full-disk": (None,),
    "slow": (None, "metadata", "coordinator"),
    "terminate": ("coordinator",),
}
"""The roles that each kind of fault applies to."""


def list_node_faults():
    """Every fault on every role, as (kind, role, target)."""
    faults = [(kind, role, "any") for kind, roles in NODE_FAULTS.items() for role in roles]
    for kind in ("kill", "pause"):
        faults += [(kind, role, "leader") for role in (None, "coordinator")]
        faults += [(kind, role, "majority") for role in (None, "metadata", "storage")]
        faults += [(kind, role, "all") for role in ("lookup", "task")]
    faults += [("slow", None, "leader"), ("slow", "coordinator", "leader"), ("slow", "metadata", "all")]
    faults += [("terminate", "coordinator", "leader")]
    faults += [("kill", None, "all"), ("pause", "coordinator", "all"), ("flip-bits", "storage", "all")]
    return [*faults, ("full-disk", None, "leader"), ("full-disk", None, "all")]


def draw_nodes(generator, role, target, node_count):
    """A majority is two etcd members, or two storage nodes, which share the copies of some segments."""
    needs_metadata = role == "metadata" or (role is None and target == "majority")
    indexes = range(METADATA_NODE_COUNT if needs_metadata else node_count)
    return generator.sample(indexes, {"majority": 2, "all": len(indexes)}.get(target, 1))
