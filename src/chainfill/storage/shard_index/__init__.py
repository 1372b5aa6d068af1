"""Shard indexes: the index keys of all segments of a chain, merged, and divided among nodes by key.

They are derived, live in a node's cache and can be lost at any time. journal/shard-indexes.md has the design.
"""
