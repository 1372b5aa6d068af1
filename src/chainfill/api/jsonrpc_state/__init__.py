"""What JSON-RPC filters and subscriptions keep between calls. It needs no request context."""
