"""When each server's statuses showed that the initial config was neither active nor pending."""

from collections import defaultdict

MAX_STATUS_GAP_SECONDS = 2
"""Across a longer gap between two statuses, the initial config may have come and gone."""


class ConfigTimeline:
    def __init__(self, initial_config, statuses):
        """`statuses` are the answered status exchanges, in order."""
        self.initial_config = initial_config
        self._intervals_by_server = defaultdict(list)
        open_intervals = {}
        for status in statuses:
            interval = open_intervals.pop(status.server, None)
            versions = status.response["config_version"], status.response["pending_config_version"]
            if versions[0] is None or initial_config.version in versions:
                continue
            if interval is None or status.received - interval[1] > MAX_STATUS_GAP_SECONDS:
                interval = [status.received, status.sent]
                self._intervals_by_server[status.server].append(interval)
            interval[1] = status.sent
            open_intervals[status.server] = interval

    def is_reduced(self, config_version):
        return config_version == self.initial_config.version and self.initial_config.is_reduced

    def is_after_switch(self, exchange):
        """Whether its server had all sources from before the request until after the response."""
        intervals = self._intervals_by_server[exchange.server]
        return any(start <= exchange.sent and exchange.received <= end for start, end in intervals)
