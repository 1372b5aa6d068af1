"""Contract calls: which ones the events need, and their execution by `eth_call`."""
