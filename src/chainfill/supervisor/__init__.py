"""The process supervisor, and the bundled etcd."""
