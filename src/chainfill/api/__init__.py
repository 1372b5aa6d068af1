"""The HTTP API. `server.run_api` is the entry point."""
