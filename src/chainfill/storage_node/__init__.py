"""The process that holds one disk's copies of the segments."""
