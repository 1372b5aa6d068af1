"""Runs the examples of docs/api.md against `chainfill run`."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from chainfill.cli.run import DEFAULT_DATA_DIRECTORY

DOCUMENT_PATH = Path(__file__).parents[2] / "docs" / "api.md"
INTERPRETERS = {"sh": ["sh", "-ec"], "python": [sys.executable, "-c"]}


@pytest.mark.skipif(not (shutil.which("curl") or os.environ.get("CI")), reason="the examples use curl")
def test_examples_run(testbed, tmp_path):
    simulator = testbed.start_simulator("small", {"chain.block_time": 0.2})
    indexer = testbed.start_indexer(simulator.config_path, "run", worker_count=1)
    indexer.wait_for_head()
    (tmp_path / DEFAULT_DATA_DIRECTORY).symlink_to(indexer.data_directory)
    environment = {**os.environ, "PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"}
    outputs = []
    for language, code in re.findall(r"```(sh|python)\n(.*?)```", DOCUMENT_PATH.read_text(), re.DOTALL):
        command = [*INTERPRETERS[language], code.replace("http://localhost:8080", indexer.api_urls[0])]
        result = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True)
        assert result.returncode == 0, f"{code}\n{result.stderr}"
        outputs.append(result.stdout)
    output = "\n".join(outputs)
    for pattern in ["sim: live", r"[1-9]\d* pools", r"[1-9]\d* logs", r"alice +50 +10", "Revoked"]:
        assert re.search(pattern, output), pattern
    assert '"events":[]' not in output
    assert '"children":[]' not in output
    assert (tmp_path / "pairs.ndjson").stat().st_size > 0
