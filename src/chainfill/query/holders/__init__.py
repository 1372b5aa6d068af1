"""Requests to the storage nodes that hold a segment. journal/scans-on-holders.md has the design."""
