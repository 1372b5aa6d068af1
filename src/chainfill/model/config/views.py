"""Reads the `[views.NAME]` tables. `query.views.placement` checks their SQL."""

import re
from collections.abc import Mapping

from chainfill.model.config.derived import ViewDefinition
from chainfill.model.config.errors import ConfigError
from chainfill.model.config.schema import ViewTable, convert_table

MAX_VIEWS = 64


def declare_views(tables: Mapping[str, object]) -> tuple[ViewDefinition, ...]:
    if len(tables) > MAX_VIEWS:
        raise ConfigError(f"views: there are {len(tables)}, and the limit is {MAX_VIEWS}")
    for name in tables:
        if not re.fullmatch(r"[A-Za-z][A-Za-z0-9_]{0,47}", name):
            raise ConfigError(
                f"views: {name!r} must be 1 to 48 ASCII letters, digits or '_', with a letter first"
            )
    if len({name.lower() for name in tables}) < len(tables):
        raise ConfigError("views: two names differ only in letter case, which SQL ignores")
    return tuple(
        ViewDefinition(
            name, convert_table(value, ViewTable, f"views.{name}").sql.replace("\r\n", "\n").strip()
        )
        for name, value in tables.items()
    )
