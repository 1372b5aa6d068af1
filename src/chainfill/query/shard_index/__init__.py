"""Builds the shard indexes, and finds the candidate segments of a scan in them."""
