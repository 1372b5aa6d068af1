"""Preconditions on the copies of objects, under direct replication."""

from chainfill.metastore.manifest import ObjectBlob, SetPlacements
from chainfill.metastore.object_catalog import ObjectCatalog
from chainfill.metastore.preconditions.pending_entry import Rejection


def check_majority(catalog: ObjectCatalog, blob: ObjectBlob) -> Rejection | None:
    """Disks may have been replaced while the object's writer was paused."""
    copy_count = len(set(blob.disk_ids) - catalog.history.replaced_disk_ids)
    replication_factor = catalog.history.replication_factor
    if replication_factor and 2 * copy_count <= replication_factor:
        return Rejection(f"object {blob.key} has {copy_count} of {replication_factor} copies")
    return None


def check_placements(catalog: ObjectCatalog, operation: SetPlacements) -> Rejection | None:
    """A disk leaves a placement only in exchange for another."""
    for key, disk_ids in operation.disk_ids.items():
        if key not in catalog.blobs:
            return Rejection(f"no record names object {key}")
        previous_ids = catalog.locate_blob(key).disk_ids
        if len(set(disk_ids)) < min(len(previous_ids), catalog.history.replication_factor):
            return Rejection(f"disks {disk_ids} are fewer than {previous_ids}, which hold object {key}")
    return None
