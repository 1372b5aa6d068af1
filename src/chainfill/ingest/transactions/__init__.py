"""Fetches the fields of the transactions that have emitted stored logs."""
