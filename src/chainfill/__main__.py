"""`python -m chainfill` is the `chainfill` command."""

from chainfill.cli.main import main

if __name__ == "__main__":
    main()
