"""Builds the key-ordered copies of a chain's records, and reads them for lookups of one address or topic."""
