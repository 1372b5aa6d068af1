"""Finds faults that repeat identically, by reading sampled blocks through a second route.

`history` audits an endpoint before its first use, and `ranges` audits the logs that a task has fetched.
`verdicts` and `sampling` decide without I/O. See journal/audit.md.
"""
