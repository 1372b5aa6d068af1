"""Keeps the responses of another network or branch out of the records that workers have fetched."""
