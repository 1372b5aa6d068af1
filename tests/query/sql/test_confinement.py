"""What a confined process can do, tried on a file, sockets and a process that the test sets up."""

import json
import socket
import subprocess
import sys

import pytest

from tests.query.sql.local_engine import has_landlock

SCRIPT = """
import json, os, resource, socket, sys, threading
from chainfill.query.sql.sandbox.confinement import confine_process, confine_to_directory

port, pid = map(int, sys.argv[1:3])

def fork_process():
    if os.fork() == 0:
        os._exit(0)

operations = {
    "start a thread": lambda: threading.Thread().start(),
    "allocate memory": lambda: bytearray(1 << 24),
    "read a file": lambda: open("secret", "rb").read(),
    "create a file": lambda: open("output", "wb"),
    "spill": lambda: open("spill/output", "wb"),
    "delete a file": lambda: os.unlink(sys.argv[3]),
    "change a mode": lambda: os.chmod("secret", 0o600),
    "list a directory": os.listdir,
    "read an environment": lambda: open(f"/proc/{pid}/environ", "rb").read(),
    "connect by TCP": lambda: socket.socket().connect(("127.0.0.1", port)),
    "connect to a path": lambda: socket.socket(socket.AF_UNIX).connect("socket"),
    "send a signal": lambda: os.kill(pid, 0),
    "read a limit": lambda: resource.prlimit(pid, resource.RLIMIT_NOFILE),
    "fork": fork_process,
}

def list_allowed_operations():
    is_confined.wait()
    allowed = []
    for name, operation in operations.items():
        try:
            operation()
            allowed.append(name)
        except PermissionError:
            pass
    print(json.dumps(allowed), flush=True)

is_confined = threading.Event()
if sys.argv[3] == "directory":
    assert confine_to_directory("spill") == (True, "spill")
threading.Thread(target=list_allowed_operations).start()
if sys.argv[3] == "confined":
    confine_process()
is_confined.set()
"""


@pytest.mark.slow
def test_every_thread_of_a_confined_process_can_only_compute(tmp_path, monkeypatch):
    def list_allowed_operations(mode):
        command = [sys.executable, "-c", SCRIPT, str(listener.getsockname()[1]), str(process.pid), mode]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)

    monkeypatch.chdir(tmp_path)
    (tmp_path / "spill").mkdir()
    for name in ("secret", "unconfined", "confined", "directory"):
        (tmp_path / name).write_text("secret")
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_server("socket", family=socket.AF_UNIX),
        subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process,
    ):
        assert len(list_allowed_operations("unconfined")) == 14
        assert list_allowed_operations("confined") == ["start a thread", "allocate memory"]
        if has_landlock():
            assert list_allowed_operations("directory") == ["start a thread", "allocate memory", "spill"]
