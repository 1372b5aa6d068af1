"""The classes of a request's result, and the sizes for which an endpoint may refuse it."""

from enum import IntEnum


class Outcome(IntEnum):
    """The result of one HTTP request, or of one call in it."""

    SUCCESS = 0
    CANCELLED = 1
    """The caller did not use the permit, or did not wait for the response."""
    RATE_LIMITED = 2
    QUOTA_EXCEEDED = 3
    """Also a rejected API key: both last until someone acts."""
    UNAVAILABLE = 4
    """A connection error, a gateway error or a malformed response."""
    TIMEOUT = 5
    RANGE_TOO_WIDE = 6
    TOO_MANY_RESULTS = 7
    QUERY_TOO_SLOW = 8
    TOO_MANY_ADDRESSES = 9
    BATCH_TOO_LARGE = 10
    ADDRESS_REQUIRED = 11
    PRUNED = 12
    UNKNOWN_BLOCK = 13
    UNSUPPORTED_METHOD = 14
    UNKNOWN_ERROR = 15
    INVALID_LOG = 17


class Dimension(IntEnum):
    """A size of a request that an endpoint may limit, in the order in which `limit_search` reduces them."""

    BATCH_SIZE = 0
    BLOCK_COUNT = 1
    ADDRESS_COUNT = 2
    TOPIC_COUNT = 3
    TOPIC_SCAN = 4
    """1 for a filter without addresses, else 0."""
