"""Programs that keep a copy of the events in another database, through the public API."""
