"""The `chainfill` command, and `python -m chainfill`."""

import sys

SUPERVISOR_COMMANDS = ("run", "cluster", "node")


def main() -> None:
    if len(sys.argv) > 1 and sys.argv[1] in SUPERVISOR_COMMANDS:
        from chainfill.supervisor.fork_launcher import prelaunch_fork_server

        prelaunch_fork_server()
    from chainfill.cli.main import main as run_command

    run_command()


if __name__ == "__main__":
    main()
