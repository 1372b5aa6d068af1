"""Removes one safeguard from every process that has this directory on PYTHONPATH.

Python imports `sitecustomize` at start-up. PLANTED_BUG names some of this module's functions.
COLLECTION_INTERVAL_SECONDS replaces the hour that garbage collection waits, so that a run sees it delete.
SWEEP_INTERVAL_SECONDS does the same for the sweeps of compaction.
`mock.patch` raises on a name that no longer exists, and the marker file is then not created.
"""

import asyncio
import os
from pathlib import Path
from unittest import mock

from tests.harness.planted_bugs.sitecustomize import remove_discovery_gate, replace  # noqa: F401

UPLOAD_DELAY_SECONDS = 60


def remove_freshness_check():
    """API servers trust the last head report, whatever its age."""
    replace("chainfill.metastore.replica.ChainReplica.get_report_age", lambda *_: 0)


def remove_fencing():
    """A leader's writes are unconditional, so a deposed one keeps writing, and no reader notices."""
    from chainfill.coordinator.service import Coordinator
    from chainfill.metastore.commit_log import CommitLog

    write, decide_roles = CommitLog._write, Coordinator._decide_roles

    async def write_unconditionally(log, leadership, conditions, *arguments):
        leadership.conditions, leadership.is_interrupted = {}, lambda: False
        await write(log, leadership, {}, *arguments)

    def keep_terms(coordinator):
        roles = coordinator._roles._running.items()
        return decide_roles(coordinator) | {key: role for key, (role, _) in roles if role.assignment}

    async def read_unlimited_sequence(log):
        return 1 << 62

    replace("chainfill.metastore.commit_log.CommitLog._write", write_unconditionally)
    replace("chainfill.coordinator.service.Coordinator._decide_roles", keep_terms)
    replace("chainfill.metastore.commit_log.CommitLog.read_last_sequence", read_unlimited_sequence)
    replace("chainfill.coordinator.committer.Committer._link_mutations", lambda _, entry: entry.mutations)


def commit_before_upload():
    """A worker submits a segment while its upload is still queued."""
    from chainfill.storage import BlobStore

    put_segment, uploads = BlobStore.put_segment, []

    async def put_segment_later(blobs, key, segment):
        async def upload():
            await asyncio.sleep(UPLOAD_DELAY_SECONDS)
            await put_segment(blobs, key, segment)

        uploads.append(asyncio.create_task(upload()))
        # Only a real write yields the disk ids that the commit rules require.
        blob = await put_segment(blobs, key, segment)
        await blobs.objects.delete([key])
        return blob

    replace("chainfill.storage.BlobStore.put_segment", put_segment_later)


def hide_changes():
    """Consumers are told only of reorgs."""
    from chainfill.metastore.change_feed import Scope

    is_affected_by = Scope.is_affected_by
    replace(
        "chainfill.metastore.change_feed.Scope.is_affected_by",
        lambda scope, change: change.reason == "reorg" and is_affected_by(scope, change),
    )


def accept_any_network():
    """Every other history counts as a reorg that the operator has accepted."""
    replace("chainfill.metastore.accepted_reorgs.read_accepted_hash", mock.AsyncMock(return_value=mock.ANY))


def keep_children_in_repair():
    """A repair corrects the creation logs, but not the events of their children."""
    replace("chainfill.storage.record_comparison._compare_children", mock.AsyncMock(return_value=None))


def collect_referenced_objects():
    replace("chainfill.metastore.object_catalog.ObjectCatalog.is_garbage", lambda *_: True)


def report_empty_replicas_healthy():
    """A storage node counts as healthy at once, and is not refilled before the next disk is replaced."""
    from chainfill.api.models import ReplicaHealth

    driver = "chainfill.coordinator.maintenance.replication.driver.ReplicationDriver"
    replace(f"{driver}._run_transfer", mock.AsyncMock(return_value=None))
    replace(
        "chainfill.api.replica_probe.ReplicaHealth",
        lambda role, address, healthy, *rest: ReplicaHealth(
            role, address, healthy or role == "storage", *rest
        ),
    )


def keep_view_layers():
    """A view's layers stay valid when their events change."""
    replace("chainfill.query.views.maintained_view.MaintainedView._find_change", lambda *_: None)


def keep_call_rows():
    """The results of calls stay when their events change."""
    from chainfill.metastore.derived import find_changed_blocks

    replace(
        "chainfill.metastore.derived.find_changed_blocks",
        lambda identity, change: (
            find_changed_blocks(identity, change) if identity.transaction_fields else None
        ),
    )


def join_first_transaction():
    """Each event gets the fields of the first transaction of its page."""
    from chainfill.model.transactions.rows import find_rows

    replace(
        "chainfill.query.transactions.join.find_rows", lambda *arguments: find_rows(*arguments).clip(max=0)
    )


def ignore_required_assurance():
    from chainfill.model.config.model import AssuranceLevel

    level = AssuranceLevel.from_name("fetched")
    replace("chainfill.model.config.model.ChainDefinition.required_level", property(lambda _: level))


def ignore_zones():
    """Each copyset gets two nodes of zone0. With no domains at all, about half span three zones by chance."""
    failure_domain = property(lambda node: node.name if node.zone == "zone0" else "")
    replace("chainfill.metastore.storage_nodes.StorageNode.failure_domain", failure_domain)


def serve_revoked_keys():
    from msgspec import structs

    from chainfill.api.auth.keys import list_keys

    async def list_active_keys(store, _data_directory):
        return [structs.replace(key, revoked=False) for key in await list_keys(store)]

    replace("chainfill.api.auth.access.synchronize_revocations", list_active_keys)


def resolve_previous_watermark():
    """The tag `watermark` is one block below that of the status."""
    from chainfill.query.snapshots import ChainReader

    resolve_to_block = ChainReader.resolve_to_block

    def resolve_previous_block(reader, snapshot, request):
        is_lowered = request.to_block == "watermark" and request.cursor is None
        return max(resolve_to_block(reader, snapshot, request) - is_lowered, 0)

    replace("chainfill.query.snapshots.ChainReader.resolve_to_block", resolve_previous_block)


# The sandboxed SQL processes start without these variables.
if interval := os.environ.get("COLLECTION_INTERVAL_SECONDS"):
    replace("chainfill.metastore.object_keys.MAX_SNAPSHOT_AGE_SECONDS", float(interval))
if interval := os.environ.get("SWEEP_INTERVAL_SECONDS"):
    replace("chainfill.coordinator.maintenance.compaction.SWEEP_INTERVAL_SECONDS", float(interval))
for bug_name in os.environ.get("PLANTED_BUG", "").split():
    globals()[bug_name]()
if marker_path := os.environ.get("PLANTED_BUG_MARKER"):
    Path(marker_path).touch()
