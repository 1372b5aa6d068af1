"""Runs cryo, which has no command line in its Python package. The argument is a JSON list of its options."""

import asyncio
import json
import os
import sys

import cryo


async def freeze_logs(jobs):
    results = await asyncio.gather(*(cryo.async_freeze("logs", **job) for job in jobs))
    # cryo drops a chunk that fails and returns normally.
    if error_count := sum(result["n_errored"] for result in results):
        sys.exit(f"cryo dropped {error_count} chunks")


if __name__ == "__main__":
    asyncio.run(freeze_logs(json.loads(sys.argv[1])))
    # The files are complete. Skip the interpreter's shutdown, since cryo's threads are still running.
    os._exit(0)
