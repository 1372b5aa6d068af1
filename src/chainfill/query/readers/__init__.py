"""The client side of the bulk service: its sockets, frames and scan tasks."""
