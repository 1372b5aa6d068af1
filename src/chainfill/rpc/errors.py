"""Failures of provider calls."""

from chainfill.runtime.errors import ChainfillError


class RpcError(ChainfillError):
    """An endpoint gave no usable answer."""


class ChainIdMismatchError(RpcError):
    """An endpoint serves another chain than the configured one."""


class RejectedLogsError(RpcError):
    """An endpoint's logs are provably wrong or incomplete. A path with fewer checks must not fetch them."""

    def __init__(self, message: str, is_proven: bool = True) -> None:
        """Without `is_proven`, only the evidence for the logs is absent, so that path may fetch them."""
        super().__init__(message)
        self.is_proven = is_proven


class InvalidResponseError(RejectedLogsError):
    """A response contradicts itself or an earlier one."""


class OversizedBlockError(RpcError):
    """A block has more logs than a response holds, its filter can't be split, and there are no receipts."""


class AddressFilterRequiredError(RpcError):
    """Every endpoint refuses `eth_getLogs` without addresses, and the addresses are not known yet."""


class PositionConflictError(InvalidResponseError):
    """Two different logs have the same block number, transaction index and log index."""


class BlockHashMismatchError(RejectedLogsError):
    """The logs of a block have another block hash than its header."""
