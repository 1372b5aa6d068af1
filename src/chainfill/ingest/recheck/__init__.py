"""The second read of saved blocks."""
