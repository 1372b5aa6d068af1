"""What `make install` alone provides."""

import ast
import re
import tomllib
from importlib.metadata import packages_distributions
from pathlib import Path

from chainfill.metastore.manifest import FORMAT_VERSION

ROOT = Path(__file__).parents[2]
PROJECT = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
RELEASED_FORMATS = {"0.1.0": 3, "0.2.0": 4, "0.2.1": 6}


def test_each_store_format_has_a_version_of_its_own():
    assert RELEASED_FORMATS[PROJECT["version"]] == FORMAT_VERSION


def test_newest_changelog_entry_names_the_version_and_its_store_format():
    entry = (ROOT / "CHANGELOG.md").read_text().split("\n## ")[1]
    assert entry.split()[0] == PROJECT["version"]
    assert f"has stored format {FORMAT_VERSION}." in entry


def test_benchmarks_import_no_development_package():
    development = {re.match(r"[\w-]+", item)[0] for item in PROJECT["optional-dependencies"]["dev"]}
    modules = {name for name, packages in packages_distributions().items() if development & set(packages)}
    assert "trustme" in modules
    for path in (ROOT / "benchmarks").rglob("*.py"):
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Import | ast.ImportFrom):
                names = (
                    [item.name for item in node.names]
                    if isinstance(node, ast.Import)
                    else [node.module or ""]
                )
                assert modules.isdisjoint(name.partition(".")[0] for name in names), path
