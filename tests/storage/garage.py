"""A single Garage node with one bucket."""

import asyncio
import subprocess
from contextlib import contextmanager

from chainfill.settings import S3Location
from chainfill.supervisor.binaries import find_program
from chainfill.testbed.ports import PortRange
from chainfill.testbed.waiting import wait_until

ACCESS_KEY_ID = "GK" + "1" * 24
SECRET_ACCESS_KEY = "2" * 64


@contextmanager
def run_garage(directory):
    program = asyncio.run(find_program("garage"))
    ports = PortRange()
    config_path = directory / "garage.toml"
    config_path.write_text(f"""
        metadata_dir = "{directory}/meta"
        data_dir = "{directory}/data"
        replication_factor = 1
        block_size = "4M"
        compression_level = "none"
        rpc_bind_addr = "127.0.0.1:{ports.first_port}"
        rpc_public_addr = "127.0.0.1:{ports.first_port}"
        rpc_secret = "{"3" * 64}"
        [s3_api]
        api_bind_addr = "127.0.0.1:{ports.first_port + 1}"
        s3_region = "garage"
    """)
    command = [program, "--config", config_path]

    def run_command(*arguments, check=True):
        return subprocess.run([*command, *arguments], capture_output=True, text=True, check=check)

    with (directory / "garage.log").open("wb") as log:
        server = subprocess.Popen([*command, "server"], stdout=log, stderr=log, env={"RUST_LOG": "warn"})
    try:
        wait_until(lambda: run_command("status", check=False).returncode == 0, "Garage starts")
        node_id = run_command("node", "id", "--quiet").stdout.partition("@")[0]
        run_command("layout", "assign", node_id, "--zone", "test", "--capacity", "1G")
        run_command("layout", "apply", "--version", "1")
        run_command("bucket", "create", "segments")
        run_command("key", "import", "--yes", ACCESS_KEY_ID, SECRET_ACCESS_KEY)
        run_command("bucket", "allow", "--read", "--write", "segments", "--key", ACCESS_KEY_ID)
        endpoint = f"http://127.0.0.1:{ports.first_port + 1}"
        yield S3Location((endpoint,), "segments", "garage", ACCESS_KEY_ID, SECRET_ACCESS_KEY)
    finally:
        server.kill()
        server.wait()
        ports.release()
