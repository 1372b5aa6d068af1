"""Direct replication: objects as files on the storage nodes' own disks."""
