"""The confined processes that run SQL, and the connections to them."""
