"""The provider fault campaign in virtual time, with the options of `provider_faults.py`.

With `--runs 1`, the log has every call. The machine's load changes no timeout, but a call takes about
1.5 ms of CPU time, so a batch is no faster than with real processes.

    python -m benchmarks.virtual_faults --runs 1 --seed 12345 --output-directory logs
"""

import gc
import multiprocessing.connection
import os
import sys
from pathlib import Path

from tests.scenarios.__main__ import seed_generators
from tests.scenarios.virtual_time import install_clock


def run_in_fork(seed, scenario, options, writer):
    import provider_faults
    from virtual_processes import VirtualIndexer, VirtualSimulator

    seed_generators(seed)
    writer.send(provider_faults.run_scenario(seed, scenario, options, VirtualSimulator, VirtualIndexer))
    os._exit(0)


def run_scenarios(scenarios, options):
    """Yield the results. A process pool would wait for a timeout of the stopped clock."""
    context, pending, processes = multiprocessing.get_context("fork"), list(scenarios.items()), {}
    while pending or processes:
        while pending and len(processes) < options.jobs:
            reader, writer = context.Pipe(duplex=False)
            processes[reader] = context.Process(target=run_in_fork, args=(*pending.pop(0), options, writer))
            processes[reader].start()
            writer.close()
        for reader in multiprocessing.connection.wait(list(processes)):
            processes.pop(reader)
            yield reader.recv()


def main():
    install_clock()
    sys.path.insert(0, str(Path(__file__).parent))
    import provider_faults
    import virtual_processes

    options = provider_faults.parse_options()
    virtual_processes.prepare_process(logs_calls=options.runs == 1)
    gc.freeze()
    provider_faults.finish_campaign(list(run_scenarios(provider_faults.draw_scenarios(options), options)))


if __name__ == "__main__":
    main()
