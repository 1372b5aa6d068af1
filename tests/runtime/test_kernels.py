"""The kernel cache, on a copy of `chainfill.runtime.jit` with a kernel whose constant is two imports away."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from chainfill.runtime import jit

pytestmark = pytest.mark.slow

MODULES = {
    "__init__.py": "",
    "constants.py": "FACTOR = 2\n",
    "scaling.py": """
from chainfill import constants
from chainfill.runtime.jit import subroutine

@subroutine
def scale_value(value):
    return constants.FACTOR * value
""",
    "sample.py": """
from chainfill.runtime.jit import kernel
from chainfill.scaling import (
    scale_value,
)

@kernel
def compute_value(value):
    return scale_value(value) + scale_value(1)
""",
}
IMPORTS = "from chainfill.runtime.jit import forbid_compilation; from chainfill.sample import compute_value\n"
PRINT_RESULT = "print(compute_value(10), 'loaded' if compute_value.stats.cache_hits else 'compiled')"


@pytest.fixture
def package_directory(tmp_path):
    shutil.copytree(Path(jit.__file__).parent, tmp_path / "chainfill" / "runtime" / "jit")
    for name, text in MODULES.items():
        (tmp_path / "chainfill" / name).write_text(text)
    return tmp_path / "chainfill"


def start_script(package_directory, script=PRINT_RESULT):
    return subprocess.Popen(
        [sys.executable, "-B", "-c", IMPORTS + script],
        env={**os.environ, "PYTHONPATH": str(package_directory.parent)},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )


def read_output(process):
    return process.communicate()[0].strip()


def test_one_of_several_concurrent_processes_compiles(package_directory):
    processes = [start_script(package_directory) for _ in range(3)]
    assert sorted(map(read_output, processes)) == ["22 compiled", "22 loaded", "22 loaded"]


def test_changed_constant_in_another_file_invalidates_the_kernel(package_directory):
    assert read_output(start_script(package_directory)) == "22 compiled"
    (package_directory / "constants.py").write_text("FACTOR = 3\n")
    assert read_output(start_script(package_directory)) == "33 compiled"


def test_forbid_compilation_allows_only_cached_kernels(package_directory):
    script = f"with forbid_compilation(): {PRINT_RESULT}"
    assert read_output(start_script(package_directory, script)).endswith("CacheMissError: compute_value")
    read_output(start_script(package_directory))
    assert read_output(start_script(package_directory, script)) == "22 loaded"


def test_failed_save_does_not_revive_the_previous_code(package_directory):
    assert read_output(start_script(package_directory)) == "22 compiled"
    (package_directory / "constants.py").write_text("FACTOR = 3\n")
    # The cache's index fits in this file size limit, and the machine code does not.
    script = f"import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 4096)); {PRINT_RESULT}"
    assert "File too large" in read_output(start_script(package_directory, script))
    assert read_output(start_script(package_directory)) == "33 compiled"


@pytest.mark.parametrize("pattern", ["*.nbi", "*.nbc", "*.nb[ic]"])
def test_damaged_cache_file_is_a_miss(package_directory, pattern):
    def flip_bit(content):
        return content[:-40] + bytes([content[-40] ^ 1]) + content[-39:]

    assert read_output(start_script(package_directory)) == "22 compiled"
    for damage_content in (lambda _: b"", lambda content: bytes(len(content)), flip_bit):
        for path in package_directory.glob(f"__pycache__/{pattern}"):
            path.write_bytes(damage_content(path.read_bytes()))
        assert read_output(start_script(package_directory)) == "22 compiled"
    assert read_output(start_script(package_directory)) == "22 loaded"
