"""The simulator's matching logs as `LogBatch`es, without a provider in between."""

from collections.abc import Iterator
from pathlib import Path

import numpy as np

from chainfill.model.config import parse_config
from chainfill.model.logs import LogBatch
from chainfill.simulator.catalog import EVENT_KINDS, Kind
from chainfill.simulator.chain import Chain
from chainfill.simulator.columns import compute_columns
from chainfill.simulator.config_file import format_config
from chainfill.simulator.generator import EVENT
from chainfill.simulator.profiles import resolve_profiles
from chainfill.simulator.timeline import Segment
from chainfill.simulator.truth import Scope


class SimulatedLogs:
    def __init__(self, seed: int, profile: str, assignments: tuple[str, ...] = ()) -> None:
        self.chain = Chain(seed, resolve_profiles(profile, assignments=assignments)[0])
        self.view = self.chain.get_view((Segment(0, 0),))
        self.last_block = self.chain.settings.block_count
        config = parse_config(format_config([self.chain], {self.chain.name: ["http://127.0.0.1:1"]}), Path())
        self.definition = config.chains[self.chain.name].definition
        bits = {source.name: 1 << index for index, source in enumerate(self.definition.sources)}
        self._event_masks = np.array([bits.get(Kind(kind).name, 0) for kind in EVENT_KINDS], np.uint64)

    def iterate_batches(self, first_block: int, last_block: int) -> Iterator[LogBatch]:
        """Each batch holds whole blocks."""
        for rows in Scope(self.view, first_block, last_block).iterate_events():
            if len(rows):
                columns = compute_columns(self.chain.seed, rows)._asdict()
                yield LogBatch(**columns, source_mask=self._event_masks[rows[:, EVENT]])
