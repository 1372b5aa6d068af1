"""SQL spellings of names and strings."""

from collections.abc import Collection, Sequence


def quote_identifier(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def qualify_table_name(chain: str, name: str) -> str:
    """As a query spells it."""
    return ".".join(part if part.isidentifier() else quote_identifier(part) for part in (chain, name))


def quote_string(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"


def make_names_unique(names: Sequence[str], reserved_names: Collection[str] = ()) -> list[str]:
    """Append _2, _3 and so on to repeated names. SQL ignores letter case."""
    declared_names = {name.lower() for name in names}
    used_names = set(reserved_names)
    unique_names = []
    for name in names:
        candidate, number = name, 2
        while candidate.lower() in used_names or (candidate != name and candidate.lower() in declared_names):
            candidate, number = f"{name}_{number}", number + 1
        used_names.add(candidate.lower())
        unique_names.append(candidate)
    return unique_names


def escape_formula(expression: str) -> str:
    """Anyone can emit a string, and a spreadsheet would run one that looks like a formula."""
    return rf"regexp_replace({expression}, '^(\s*[=+@-]|[\t\r''])', '''\1')"
