"""The confinement of the processes that run SQL, their launcher and the connections to them."""
