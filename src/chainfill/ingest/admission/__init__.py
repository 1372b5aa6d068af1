"""Tests range queries against logs that other routes have shown. See journal/endpoint-admission.md."""
