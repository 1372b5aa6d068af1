"""Read-only SQL over snapshots.

`engine` is the code that handles users' SQL. It runs only in the confined processes of `sandbox`, and gets
its rows from the modules at this level, which run in API and reader processes and do not trust it.
"""
