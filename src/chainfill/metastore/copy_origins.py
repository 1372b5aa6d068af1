"""Which parts were copied from stored ones, and so have the rows that consumers have read. No I/O."""

from collections.abc import Mapping, Sequence

from msgspec import Struct
from msgspec.structs import replace

from chainfill.metastore.coverage import Coverage
from chainfill.metastore.manifest import ManifestEntry, RecordKind
from chainfill.model.config.fingerprints import MatchRule
from chainfill.model.config.parts import can_share_logs


class CopyOrigin(Struct, frozen=True, array_like=True):
    fingerprints: frozenset[str]
    """Of the parts from which the rows were copied."""
    first_fetched_block: int
    """From this block on, the copy or one of those parts may have rows of another fetch."""


def update_copy_origins(
    origins: dict[str, CopyOrigin],
    record: ManifestEntry,
    input_fingerprints: Sequence[str],
    coverage: Coverage,
    rules: Mapping[str, MatchRule],
) -> None:
    """Account for a record that `coverage` lacks. `input_fingerprints` is empty if its rows were fetched."""
    for fingerprint, origin in origins.items():
        if fingerprint in record.sources:
            first_block = record.last_block + 1 if input_fingerprints else record.first_block
        elif not origin.fingerprints.isdisjoint(record.sources):
            first_block = coverage.get_blocks(record.kind, fingerprint).find_first_present(record.first_block)
        else:
            continue
        if first_block <= record.last_block and first_block < origin.first_fetched_block:
            origins[fingerprint] = replace(origin, first_fetched_block=first_block)
    for fingerprint in filter(None, record.sources) if input_fingerprints else ():
        first_block = min(coverage.get_blocks(kind, fingerprint).find_first_present(0) for kind in RecordKind)
        origin = origins.get(fingerprint, CopyOrigin(frozenset(), first_block))
        inputs = {
            key
            for key in set(input_fingerprints) - origin.fingerprints
            if key not in rules or fingerprint not in rules or can_share_logs(rules[fingerprint], rules[key])
        }
        origins[fingerprint] = replace(origin, fingerprints=origin.fingerprints | inputs)
