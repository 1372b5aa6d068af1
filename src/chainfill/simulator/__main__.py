"""`python -m chainfill.simulator`, the same as `chainfill simulate`."""

import typer

from chainfill.simulator.command import simulate

if __name__ == "__main__":
    typer.run(simulate)
