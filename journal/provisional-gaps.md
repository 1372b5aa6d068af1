# The recheck as the last confirmation of a gap

The measurements follow in a later commit.
