"""The bulk service: the low-priority processes of a node that run SQL queries and large exports.

A scan makes many short kernel calls. On threads, the hand-overs of the GIL between those calls make it
slower than on one thread, so scans are divided among processes (journal/bulk-service.md).
"""
