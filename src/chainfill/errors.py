"""The base class of all expected failures."""


class ChainfillError(Exception):
    """A failure whose message names its cause. The CLI prints it without a traceback."""
