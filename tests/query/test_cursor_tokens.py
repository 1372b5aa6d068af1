import base64
import sys
from functools import partial

import msgspec
import pytest

from chainfill.query.cursors import decode_token
from chainfill.query.errors import InvalidRequestError


class Token(msgspec.Struct, array_like=True):
    number: int


def test_deeply_nested_token_is_refused(request):
    request.addfinalizer(partial(sys.setrecursionlimit, sys.getrecursionlimit()))
    sys.setrecursionlimit(1000)  # Python's default, which a dependency of web3.py raises.
    text = base64.urlsafe_b64encode(b"\x92\x01" + b"\x91" * 20_000 + b"\x00").decode()
    with pytest.raises(InvalidRequestError, match="not a value"):
        decode_token(text, Token)
