"""Leases the verification of saved blocks, and commits its results."""
