"""Sharing capacity among clients by the CPU time and bytes that they use. See journal/admission.md."""
