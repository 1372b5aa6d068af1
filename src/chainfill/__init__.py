"""A distributed EVM event indexer."""
