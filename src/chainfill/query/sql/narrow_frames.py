"""What a reader sends to a `SharedFragment`: pairs of frames, which are a tag and an Arrow IPC message.

Input i has two tags: 2i for rows with narrow columns, and 2i + 1 for rows with the table's own types.
"""

import struct

import pyarrow as pa

from chainfill.query.sql.messages import Encoding

TAG = struct.Struct("<i")
ADDRESS_TAG = -1
"""Of the addresses that have the next ids. They precede the rows that use them."""
ADDRESS_SCHEMA = pa.schema([("address", pa.large_string())])
NARROW_TYPES: dict[Encoding, pa.DataType] = {
    "id": pa.uint32(),
    "int128": pa.opaque(pa.binary(16), "hugeint", "DuckDB"),
}


def get_tag(input_index: int, is_narrow: bool) -> int:
    return 2 * input_index + (not is_narrow)
