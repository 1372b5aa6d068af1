"""Row selection for a variable-length column."""

import numpy as np
from numpy.typing import NDArray

from chainfill.jit import kernel


@kernel
def gather_ranges(
    source: NDArray[np.uint8],
    starts: NDArray[np.int64],
    offsets: NDArray[np.int64],
    output: NDArray[np.uint8],
) -> None:
    """Fill `output[offsets[i]:offsets[i + 1]]` with the bytes of `source` from `starts[i]`."""
    for row in range(len(starts)):
        source_range = source[starts[row] :]
        output_range = output[offsets[row] : offsets[row + 1]]
        for index in range(len(output_range)):
            output_range[index] = source_range[index]
