"""The base class of all expected failures."""


class ChainfillError(Exception):
    """A failure whose message names its cause. The CLI prints it without a traceback."""


def get_first_error(error: BaseException) -> BaseException:
    """Return the first exception inside nested exception groups."""
    return get_first_error(error.exceptions[0]) if isinstance(error, BaseExceptionGroup) else error
