"""Reads of the transaction fields: their join to logs, and lookups by sender."""
