"""Loads a config together with its views, which only DuckDB can check and assign to chains."""

import pickle
import subprocess
import sys
from pathlib import Path

from chainfill.model import config as config_files
from chainfill.model.config import ConfigError
from chainfill.model.config.model import Config


def load_config(path: Path, reads_endpoints: bool = True) -> Config:
    """Raises `ConfigError`, which names the file and key."""
    config = config_files.load_config(path, reads_endpoints)
    if not config.views:
        return config
    # A process of its own keeps DuckDB out of the supervisor and of all that is forked from it.
    command = [sys.executable, "-P", "-m", "chainfill.query.views.placement"]
    process = subprocess.run(command, input=pickle.dumps(config), stdout=subprocess.PIPE, check=False)
    if process.returncode:
        raise ConfigError(f"{path}: views: their check ended with status {process.returncode}")
    result: Config | str = pickle.loads(process.stdout)
    if isinstance(result, str):
        raise ConfigError(f"{path}: {result}")
    return result
