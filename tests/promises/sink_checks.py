"""Checks a snapshot of the PostgreSQL copy against the guarantees of docs/postgres.md."""

import math

from tests.promises.configs import VIEW_REQUEST
from tests.promises.derived import CALL_REQUESTS, VIEW_KEYS, create_expected_calls, create_expected_groups
from tests.promises.filters import Condition, parse_conditions
from tests.promises.promises import STALENESS_LIMIT_SECONDS
from tests.promises.truth import REDUCED_CONFIG_CONDITION


def describe_difference(rows, expected_rows):
    if rows == expected_rows:
        return None
    missing, unexpected = sorted({*expected_rows} - {*rows}), sorted({*rows} - {*expected_rows})
    return f"{len(missing)} missing {missing[:2]}, {len(unexpected)} unexpected {unexpected[:2]}"


class SinkChecker:
    def __init__(self, tree, provider, configs, log_faults):
        self._tree = tree
        self._provider = provider
        self._configs = configs
        self._log_faults = log_faults

    def find_violation(self, snapshot):
        """Return a description of what is wrong with `snapshot`, or None."""
        watermarks = [table.watermark for table in snapshot.tables.values()] or [-1]
        if snapshot.watermark != min(watermarks):
            return f"the chain's watermark {snapshot.watermark} is not the lowest of {watermarks}"
        if max(watermarks) < 0:
            has_rows = any(table.row_count for table in snapshot.tables.values())
            return "a table without a watermark has rows" if has_rows else None
        table_names = self._tree.list_table_names(self._configs.is_reduced(snapshot.config_version))
        if missing_names := table_names - snapshot.tables.keys():
            return f"the tables {sorted(missing_names)} are missing"
        watermarks += [view.watermark for view in snapshot.views.values()]
        failures = [
            self._list_failures(snapshot, block)
            for block in self._tree.list_blocks(max(watermarks))
            if self._provider.get_last_canonical_time(block, snapshot.time) > -math.inf
        ]
        return "; ".join(min(failures, key=len, default=[f"block {max(watermarks)} did not exist"])) or None

    def _list_failures(self, snapshot, block):
        """Compare all tables with the one chain that ends at `block`."""
        failures = [
            f"{name} through {table.watermark} on the chain of {block}: {difference}"
            for name, table in (snapshot.tables | snapshot.views).items()
            if (difference := self._compare_table(snapshot, name, block))
        ]
        finalized_block = -1 if snapshot.finalized_block is None else snapshot.finalized_block
        if finalized_block >= 0 and not self._provider.was_finalized(
            self._tree.get_ancestor(block, finalized_block), snapshot.time
        ):
            failures.append(f"the provider had not finalized block {finalized_block} of {block}")
        staleness = snapshot.update_time - self._provider.get_last_canonical_time(block, snapshot.time)
        if block.number > finalized_block and staleness > STALENESS_LIMIT_SECONDS:
            failures.append(f"{block} had been abandoned for {staleness:.2f} s at updated_at")
        return failures

    def _compare_derived_table(self, snapshot, name, block):
        """Outside an audit, only `pool_states` is compared, and only without a log fault."""
        start_time = snapshot.update_time - STALENESS_LIMIT_SECONDS
        has_fault = any(fault.overlaps(start_time, snapshot.time) for fault in self._log_faults)
        if not snapshot.operation and (has_fault or name != "pool_states"):
            return None
        table = (snapshot.tables | snapshot.views)[name]
        conditions = parse_conditions(CALL_REQUESTS.get(name, VIEW_REQUEST))
        if self._configs.is_reduced(snapshot.config_version):
            conditions.append(REDUCED_CONFIG_CONDITION)
        items = self._tree.list_items(
            block, "events", conditions, (snapshot.from_block,), (table.watermark + 1,)
        )
        if name in CALL_REQUESTS:
            return describe_difference(table.rows, create_expected_calls(name, items))
        return describe_difference(
            table.rows, create_expected_groups(items, VIEW_KEYS[name], VIEW_REQUEST["sum"])
        )

    def _compare_table(self, snapshot, name, block):
        if name in CALL_REQUESTS or name in snapshot.views:
            return self._compare_derived_table(snapshot, name, block)
        table, conditions = snapshot.tables[name], [Condition("table", "IN", (name,))]
        if is_reduced := self._configs.is_reduced(snapshot.config_version):
            conditions.append(REDUCED_CONFIG_CONDITION)
        stop = (table.watermark + 1,)
        items = self._tree.list_items(block, "events", conditions, (snapshot.from_block,), stop)
        rows, expected_rows = table.rows, [item.rows["postgres"] for item in items]
        # An audit gets no allowance for a faulty provider.
        faults = [
            fault
            for fault in self._log_faults
            if not snapshot.operation
            and fault.overlaps(snapshot.update_time - STALENESS_LIMIT_SECONDS, snapshot.time)
        ]
        for fault in faults:
            rows, expected_rows = fault.remove_from(rows), fault.remove_from(expected_rows)
        if difference := describe_difference(rows, expected_rows):
            return difference
        if any(fault.affects_range(0, table.watermark) for fault in faults):
            return None
        expected_count = self._tree.count_events(
            self._tree.get_ancestor(block, table.watermark), is_reduced, name
        )
        return None if table.row_count == expected_count else f"{table.row_count} of {expected_count} rows"
