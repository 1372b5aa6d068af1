"""The formats in which a whole range is sent."""
