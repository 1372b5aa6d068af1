"""Splits a query into fragments, which run beside the segments, and a rest that combines their results."""
