"""The programs of the confined processes, which run queries, fragments and the layers of views."""
