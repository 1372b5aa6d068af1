"""Reads and filters the rows of given segments, on an API server or on their holder."""
