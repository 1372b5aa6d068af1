"""The table. Each module has the rows of one subject."""

from tests.scenarios.table import (
    argument_filters,
    caps,
    catch_up,
    combined,
    false_logs,
    first_read,
    head,
    honest,
    isolated_logs,
    late_evidence,
    numbering,
    old_forks,
    omissions,
    portal,
    pruning,
    recovery,
    reported,
    second_read,
    verification,
)

_MODULES = (
    reported,
    honest,
    pruning,
    omissions,
    caps,
    catch_up,
    head,
    late_evidence,
    verification,
    second_read,
    numbering,
    old_forks,
    combined,
    portal,
    isolated_logs,
    argument_filters,
    false_logs,
    first_read,
    recovery,
)
_CASES = [
    (f"{module.__name__.rpartition('.')[2]}/{row.name}/{variant}", (row, variant))
    for module in _MODULES
    for row in module.ROWS
    for variant in row.variants
]
CASES = dict(_CASES)
assert len(CASES) == len(_CASES), "two rows of a module have the same name"
