"""Key runs: files that hold the rows of some segments again, ordered by contract address and by topic.

They are derived, live in a node's cache and can be lost at any time. journal/key-ordered-copies.md has the
design.
"""
