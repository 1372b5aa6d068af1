"""Drives a simulator and an indexer from the outside, for the demo, the benchmarks and the tests.

Everything here uses only the commands and the HTTP interfaces, as an operator would.
"""
