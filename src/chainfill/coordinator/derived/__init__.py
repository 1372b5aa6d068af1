"""Fills the timelines of transaction fields and contract calls."""
