"""The rejection of work for which there is no capacity."""

from chainfill.runtime.errors import ChainfillError

OVERLOAD_MESSAGE = "The server is overloaded."


class OverloadedError(ChainfillError):
    """Clients whose load is not above this client's use all of the capacity."""

    def __init__(self, message: str = OVERLOAD_MESSAGE) -> None:
        super().__init__(message)
