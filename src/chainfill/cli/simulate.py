"""`chainfill simulate`. The simulator defines the command, since it also runs on its own."""

from chainfill.simulator.command import simulate

__all__ = ["simulate"]
