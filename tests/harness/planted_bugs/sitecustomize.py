"""Removes one safeguard from every process that has this directory on PYTHONPATH.

Python imports `sitecustomize` at start-up. CHAINFILL_PLANTED_BUG names one of the functions below.
`mock.patch` raises on a name that no longer exists, and the marker file is then not created.
"""

import os
from pathlib import Path
from unittest import mock


def replace(target, replacement):
    mock.patch(target, replacement).start()


def remove_discovery_gate():
    """Data is scheduled, filtered and committed as if all children were known."""
    from chainfill.coordinator.scheduling.scheduler import Scheduler
    from chainfill.metastore.coverage import Coverage
    from chainfill.model.config.model import MAX_BLOCK

    lease_task = Scheduler.lease_task

    def lease_ungated_task(*arguments, **options):
        with mock.patch.object(Coverage, "get_frontier", lambda *_: MAX_BLOCK):
            return lease_task(*arguments, **options)

    replace("chainfill.coordinator.scheduling.scheduler.Scheduler.lease_task", lease_ungated_task)
    replace("chainfill.metastore.preconditions.records.check_gate", lambda *_: None)
    replace("chainfill.worker.chain_view.ChainView.get_frontier", lambda *_: MAX_BLOCK)
    replace("chainfill.worker.tasks.discovery_check.DiscoveryCheck.add_rows", lambda *_: None)


def keep_read_ahead_in_memory():
    """Workers hold on to fetched rows, as an ordered commit must while a lower chunk is missing."""
    from chainfill.worker.tasks.sinks import RecordSink

    append = RecordSink.add_rows
    read_ahead = []

    def append_and_keep(sink, logs, *arguments):
        read_ahead.append(logs)
        append(sink, logs, *arguments)

    replace("chainfill.worker.tasks.sinks.RecordSink.add_rows", append_and_keep)


def remove_address_cap():
    """Every request may list all addresses, whatever the endpoint has refused."""
    import msgspec

    from chainfill.rpc.endpoints.state import EndpointState

    get_limits = EndpointState.get_limits

    def get_uncapped_limits(*arguments):
        return msgspec.structs.replace(get_limits(*arguments), max_addresses=200_000)

    replace("chainfill.rpc.endpoints.state.EndpointState.get_limits", get_uncapped_limits)


def keep_children_in_rollback():
    """A rollback removes events, but the children of the abandoned blocks stay in the filter."""
    replace("chainfill.model.matching.ChildSet.truncate", lambda *_: None)


if bug_name := os.environ.get("CHAINFILL_PLANTED_BUG"):
    globals()[bug_name]()
    Path(os.environ["CHAINFILL_PLANTED_BUG_MARKER"]).touch()
