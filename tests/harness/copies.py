"""Consumers that keep a copy as the documentation describes, and are idle between their updates."""

from chainfill.testbed.http import HttpError
from chainfill.testbed.timeline import strip_finalized_label


class PollingCopy:
    def __init__(self, api, resource="events", **filters):
        self.rows, self.rollbacks, self.cursor = [], [], None
        self._api, self._resource, self._filters = api, resource, {"timeout": 20, **filters}
        self.update_rows()

    def update_rows(self):
        while True:
            try:
                page = self._api.get(self._resource, cursor=self.cursor, **self._filters)
            except HttpError as error:
                if error.status != 409:
                    raise
                self.rollbacks.append(ancestor_block := error.details["ancestor_block"])
                self.rows = [row for row in self.rows if row["block_number"] <= ancestor_block]
                self.cursor = error.details["resume_cursor"]
                continue
            self.rows += map(strip_finalized_label, page[self._resource])
            self.cursor = page["next_cursor"] or page["poll_cursor"]
            if page["next_cursor"] is None:
                return

    def assert_exact(self):
        self.update_rows()
        assert self.rows == PollingCopy(self._api, self._resource, **self._filters).rows


class TableCopy:
    """Follows `/changes`, as the PostgreSQL sink does."""

    def __init__(self, api):
        self.tables, self.changed_blocks = {}, {}
        self._api, self._cursor, self._last_block = api, None, -1
        self.update_rows()

    def update_rows(self):
        update = self._api.get("changes", cursor=self._cursor, to_block="finalized", timeout=0)
        tables = {}
        for table in update["tables"]:
            ranges = [(item["first_block"], item["last_block"]) for item in table["changed_blocks"]]
            self.changed_blocks[table["event"]] = list(ranges)
            rows = self.tables.get(table["name"], [])
            for first_block, last_block in [*ranges, (self._last_block + 1, None)]:
                last_block = update["to_block"] if last_block is None else min(last_block, update["to_block"])
                if first_block <= last_block:
                    rows = [row for row in rows if not first_block <= row["block_number"] <= last_block]
                    rows += self._api.list_events(
                        source=table["source"],
                        event=table["event"],
                        from_block=first_block,
                        to_block=last_block,
                    )
            tables[table["name"]] = sorted(rows, key=lambda row: (row["block_number"], row["log_index"]))
        self.tables, self._cursor, self._last_block = tables, update["cursor"], update["to_block"]

    def assert_exact(self):
        self.update_rows()
        assert self.tables == TableCopy(self._api).tables
