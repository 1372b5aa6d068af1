"""A simulated chain cluster with a ground truth. It imports nothing from the indexer."""
