"""Tests receipts against their headers. No I/O and no clock."""
