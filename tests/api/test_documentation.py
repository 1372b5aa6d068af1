"""Runs the examples of docs/api.md and docs/sql.md against `chainfill run`."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from chainfill.cli.path_options import DEFAULT_DATA_DIRECTORY
from tests.harness.notebook import install_pandas

DOCUMENT_PATHS = [Path(__file__).parents[2] / "docs" / name for name in ("sql.md", "api.md")]
"""api.md is last, since it turns keys on."""
INTERPRETERS = {"sh": ["sh", "-ec"], "python": [sys.executable, "-c"]}


@pytest.mark.skipif(not (shutil.which("curl") or os.environ.get("CI")), reason="the examples use curl")
def test_examples_run(testbed, tmp_path):
    simulator = testbed.start_simulator("small", {"chain.block_time": 0.2})
    indexer = testbed.start_indexer(simulator.config_path, "run", worker_count=1)
    indexer.wait_for_head()
    (tmp_path / DEFAULT_DATA_DIRECTORY).symlink_to(indexer.data_directory)
    environment = {**os.environ, "PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"}
    text = "".join(path.read_text() for path in DOCUMENT_PATHS)
    outputs = []
    for language, code in re.findall(r"```(sh|python)\n(.*?)```", text, re.DOTALL):
        command = [*INTERPRETERS[language], code.replace("http://localhost:8080", indexer.api_urls[0])]
        packages = {"PYTHONPATH": str(install_pandas())} if "import pandas" in code else {}
        result = subprocess.run(
            command, cwd=tmp_path, env=environment | packages, capture_output=True, text=True
        )
        assert result.returncode == 0, f"{code}\n{result.stderr}"
        outputs.append(result.stdout)
    output = "\n".join(outputs)
    for pattern in ["sim: live", r"[1-9]\d* pools", r"[1-9]\d* logs", r"alice +50 +10", "Revoked"]:
        assert re.search(pattern, output), pattern
    amounts = [
        int(event["args"]["amount0"])
        for event in simulator.chain.list_events(to_block=5000, source="V3Pool")
        if event["event"] == "Swap"
    ]
    assert f"largest amount0: {max(amounts)}\n" in output
    assert f"net amount0: {sum(amounts)}\n" in output
    assert f"largest amount0, rounded: {float(max(amounts))}\n" in output
    assert '"events":[]' not in output
    assert '"children":[]' not in output
    assert (tmp_path / "pairs.ndjson").stat().st_size > 0
