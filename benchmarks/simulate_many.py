"""Serve the `full` chain beside small live ones, for a run on several machines.

    python benchmarks/simulate_many.py CONFIG_PATH --seed N --genesis-time UNIX [--other-count 49]

Half of the other chains have 0.25 s blocks and half 2 s blocks, as in benchmarks/many_chains.py.
"""

import os
from pathlib import Path
from typing import Annotated

import typer
from many_chains import CHAIN_SETTINGS
from msgspec.structs import replace


def serve_chains(
    config_path: Path,
    seed: Annotated[int, typer.Option()],
    genesis_time: Annotated[float, typer.Option()],
    other_count: int = 49,
    scale: float = 1,
    port: int = 8545,
    nodes: int = 4,
) -> None:
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    from chainfill.simulator.cluster import run_cluster
    from chainfill.simulator.profiles import resolve_profiles

    chains = list(resolve_profiles("full", scale, []))
    for index in range(other_count):
        settings = (*CHAIN_SETTINGS, f"block_time={2 if index % 2 else 0.25}")
        (chain,) = resolve_profiles("small,realistic-latency", 1, [f"chain.{item}" for item in settings])
        chains.append(replace(chain, name=f"other{index}", chain_id=500_000 + index))
    run_cluster(chains, seed, "127.0.0.1", port, nodes, genesis_time, config_path, None)


if __name__ == "__main__":
    typer.run(serve_chains)
