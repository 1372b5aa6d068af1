"""Keccak-256 for kernels, as FIPS 202 defines the permutation, with Ethereum's padding."""

import numpy as np
from numpy.typing import NDArray

from chainfill.simulator.primitives import inline_kernel, kernel

RATE_BYTES = 136
ROUND_COUNT = 24


def _compute_round_constants() -> NDArray[np.uint64]:
    constants, register = [0] * ROUND_COUNT, 1
    for index in range(7 * ROUND_COUNT):
        constants[index // 7] |= (register & 1) << (2 ** (index % 7) - 1)
        register = (register << 1 ^ 0x71 * (register >> 7)) & 0xFF
    return np.array(constants, np.uint64)


def _compute_rotations() -> NDArray[np.uint64]:
    rotations, x, y = np.zeros(25, np.uint64), 1, 0
    for step in range(24):
        rotations[x + 5 * y] = (step + 1) * (step + 2) // 2 % 64
        x, y = y, (2 * x + 3 * y) % 5
    return rotations


ROUND_CONSTANTS = _compute_round_constants()
ROTATIONS = _compute_rotations()


@inline_kernel
def _rotate_left(lane: np.uint64, count: np.uint64) -> np.uint64:
    return lane << count | lane >> (np.uint64(64) - count & np.uint64(63))


@kernel
def _permute_lanes(lanes: NDArray[np.uint64]) -> None:
    """The state is the first 25 `lanes`. The next 30 are scratch space."""
    for constant in ROUND_CONSTANTS:
        for x in range(5):
            lanes[50 + x] = lanes[x] ^ lanes[x + 5] ^ lanes[x + 10] ^ lanes[x + 15] ^ lanes[x + 20]
        for x in range(5):
            parity = lanes[50 + (x + 4) % 5] ^ _rotate_left(lanes[50 + (x + 1) % 5], np.uint64(1))
            for y in range(5):
                rotated = _rotate_left(lanes[x + 5 * y] ^ parity, ROTATIONS[x + 5 * y])
                lanes[25 + y + 5 * ((2 * x + 3 * y) % 5)] = rotated
        for y in range(5):
            for x in range(5):
                row = 25 + 5 * y
                lanes[x + 5 * y] = lanes[row + x] ^ ~lanes[row + (x + 1) % 5] & lanes[row + (x + 2) % 5]
        lanes[0] ^= constant


@kernel
def compute_keccak(message: NDArray[np.uint8]) -> NDArray[np.uint8]:
    lanes = np.zeros(55, np.uint64)
    state = lanes.view(np.uint8)
    for start in range(0, len(message) + 1, RATE_BYTES):
        size = min(RATE_BYTES, len(message) - start)
        for offset in range(size):
            state[offset] ^= message[start + offset]
        if size < RATE_BYTES:
            state[size] ^= 0x01
            state[RATE_BYTES - 1] ^= 0x80
        _permute_lanes(lanes)
    return state[:32]
