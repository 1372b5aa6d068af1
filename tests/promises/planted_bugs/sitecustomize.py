"""Removes one safeguard from every process that has this directory on PYTHONPATH.

Python imports `sitecustomize` at start-up. PLANTED_BUG names one of this module's functions.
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
    """A leader's writes are unconditional, so a deposed one keeps writing."""
    from chainfill.metastore.commit_log import CommitLog
    from chainfill.metastore.election import Leadership

    write, maintain = CommitLog._write, Leadership.maintain

    async def write_unconditionally(log, leadership, conditions, *arguments):
        leadership.conditions = {}
        await write(log, leadership, {}, *arguments)

    async def maintain_unconditionally(leadership):
        leadership.conditions = {}
        await maintain(leadership)

    replace("chainfill.metastore.commit_log.CommitLog._write", write_unconditionally)
    replace("chainfill.metastore.election.Leadership.maintain", maintain_unconditionally)


def commit_before_upload():
    """A worker offers a segment while its upload is still queued."""
    from chainfill.storage import BlobStore

    put_segment, uploads = BlobStore.put_segment, []

    async def put_segment_later(blobs, key, segment):
        async def upload():
            await asyncio.sleep(UPLOAD_DELAY_SECONDS)
            await put_segment(blobs, key, segment)

        uploads.append(asyncio.create_task(upload()))
        return await put_segment(mock.Mock(objects=mock.AsyncMock()), key, segment)

    replace("chainfill.storage.BlobStore.put_segment", put_segment_later)


globals()[os.environ["PLANTED_BUG"]]()
Path(os.environ["PLANTED_BUG_MARKER"]).touch()
