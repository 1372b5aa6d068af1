"""Chooses between gzip and plain responses. See journal/receiving-responses.md."""

import math

SAMPLE_BYTES = 512 << 10
"""Only the start of a body is timed. A busy server pauses later, once it has filled the socket's buffer."""
MIN_SAMPLE_BYTES = 64 << 10
BREAK_EVEN_BYTES_PER_SECOND = 500e6
"""Waiting for plain bytes at this rate takes as long as compressing and inflating them."""
MAX_LEVEL = 8
MAX_LEVEL_RISE = 3
FAST_LINK_SAMPLE_INTERVAL = 8
"""At the lowest level only one body in this many is timed, since a sample costs two reads of /proc."""


class EncodingChooser:
    """One per endpoint. Asks for gzip as long as the process would otherwise sit idle waiting for bytes.

    One request in 2 ** level is plain. Its wait moves the level, whose negative range absorbs outliers.
    """

    def __init__(self) -> None:
        self._level = -1.0
        self._request_count = self._body_count = 0

    def choose_encoding(self) -> str:
        self._request_count += 1
        if self._request_count < 2**self._level:
            return "gzip"
        self._request_count = 0
        return "identity"

    def is_sample_due(self) -> bool:
        """Call it once per plain body."""
        self._body_count += 1
        return self._level > -MAX_LEVEL or self._body_count % FAST_LINK_SAMPLE_INTERVAL == 0

    def record_plain_sample(self, byte_count: int, idle_seconds: float) -> None:
        if byte_count >= MIN_SAMPLE_BYTES:
            slowness = idle_seconds * BREAK_EVEN_BYTES_PER_SECOND / byte_count
            step = min(math.log2(max(slowness, 0.5)), MAX_LEVEL_RISE)
            self._level = min(max(self._level + step, -MAX_LEVEL), MAX_LEVEL)
