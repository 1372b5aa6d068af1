"""Runs leased verification tasks."""
