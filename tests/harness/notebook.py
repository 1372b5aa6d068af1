"""pandas, for the manual's examples. Within the environment, pyarrow would import it in every process."""

import fcntl
import subprocess
import sys
from pathlib import Path

PACKAGES = ("pandas==3.1.2", "python-dateutil==4.0.0", "six==1.17.0", "tzdata==2026.6")
DIRECTORY = Path(__file__).resolve().parents[2] / "build" / f"notebook-{sys.implementation.cache_tag}"


def install_pandas():
    """Return the directory to put on PYTHONPATH."""
    DIRECTORY.mkdir(parents=True, exist_ok=True)
    with (DIRECTORY / "installed").open("a+") as marker:
        fcntl.flock(marker, fcntl.LOCK_EX)
        marker.seek(0)
        if marker.read() != " ".join(PACKAGES):
            options = ["--quiet", "--no-deps", "--no-compile", "--upgrade", "--target", DIRECTORY]
            subprocess.run([sys.executable, "-m", "pip", "install", *options, *PACKAGES], check=True)
            marker.truncate(0)
            marker.write(" ".join(PACKAGES))
    return DIRECTORY
