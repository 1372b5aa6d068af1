"""An `eth_call` whose output is the number of the block in which the endpoint has executed it. No I/O.

It has no recipient, so its data runs as the code of a contract creation. On Arbitrum chains `NUMBER` is a
block of the parent chain, so the code also asks the precompile ArbSys.
"""

import re
from typing import Any

from chainfill.rpc.calls import Call

BlockParameter = str | dict[str, object]

_SELECTOR = "a3b1b31d"
"""Of `arbBlockNumber()`. It stays in the first word of the output, where it shows that the code has run."""
_CODE = (
    f"63{_SELECTOR}600052"  # mstore(0, selector)
    "602060206004601c60006064618000f150"  # pop(call(0x8000, 0x64, 0, 28, 4, 32, 32))
    "43604052"  # mstore(64, number())
    "60606000f3"  # return(0, 96)
)
_OUTPUT = re.compile(f"0x0{{56}}{_SELECTOR}([0-9a-f]{{64}})([0-9a-f]{{64}})")


def build_probe_call(block: BlockParameter) -> Call:
    return Call("eth_call", ({"to": None, "data": f"0x{_CODE}"}, block))


def read_probed_block(value: Any) -> int | None:
    """Return the block's number, or None unless `value` is an output of the probe."""
    if not isinstance(value, str) or (match := _OUTPUT.fullmatch(value.lower())) is None:
        return None
    arbitrum_number, number = (int(word, 16) for word in match.groups())
    return arbitrum_number or number
