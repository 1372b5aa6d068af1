"""Plans views and computes their layers. It sees only the SQL of the config, and never that of a client."""
