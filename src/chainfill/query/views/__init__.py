"""Maintained views: aggregates over one chain's events, which each node keeps up to date in its cache.

`engine` handles a view's SQL in confined processes. The modules at this level run in API processes.
"""
