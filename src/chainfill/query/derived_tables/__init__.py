"""SQL tables whose rows are not the logs of a scan: children, contract calls and views."""
