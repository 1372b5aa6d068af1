"""The `chainfill` command. Modules import heavy packages inside commands, so that `--help` is fast."""
