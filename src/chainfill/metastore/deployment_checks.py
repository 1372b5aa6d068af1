"""Asks the leader whether contracts were deployed in given blocks, so that they have no earlier logs.

Requests and answers are hints in a bounded number of slots: a query repeats a request if either is lost.
"""

import time
import zlib
from collections.abc import Iterable, Sequence

import msgspec
from msgspec import Struct

from chainfill.metastore.store import MetadataStore

MAX_REQUEST_SIZE = 100
ANSWER_SLOT_COUNT = 1 << 14
REFUSAL_SECONDS = 60.0
"""An answer without evidence is valid for this long. An endpoint with the block's state may return."""


class Deployment(Struct, frozen=True, array_like=True):
    address: bytes
    block_number: int
    block_hash: bytes | None
    """None for a finalized block whose hash is no longer stored."""


class DeploymentAnswer(Struct, frozen=True, array_like=True):
    deployment: Deployment
    is_shown: bool
    unix_time: float

    @property
    def is_valid(self) -> bool:
        return self.is_shown or abs(time.time() - self.unix_time) < REFUSAL_SECONDS


def get_request_key(chain_key: str) -> str:
    return f"deployment_checks/{chain_key}/request"


def _get_answer_key(chain_key: str, deployment: Deployment) -> str:
    return f"deployment_checks/{chain_key}/{zlib.crc32(deployment.address) % ANSWER_SLOT_COUNT}"


async def submit_request(store: MetadataStore, chain_key: str, deployments: Sequence[Deployment]) -> None:
    """Do nothing while the leader has not taken the previous request."""
    key = get_request_key(chain_key)
    if not (previous := await store.get(key)):
        await store.transact({key: previous}, {key: msgspec.msgpack.encode(deployments[:MAX_REQUEST_SIZE])})


async def take_request(store: MetadataStore, chain_key: str) -> list[Deployment]:
    key = get_request_key(chain_key)
    if (value := await store.get(key)) and await store.transact({key: value}, {key: b""}):
        return msgspec.msgpack.decode(value, type=list[Deployment])
    return []


async def save_answers(store: MetadataStore, chain_key: str, answers: Iterable[DeploymentAnswer]) -> None:
    puts = {_get_answer_key(chain_key, item.deployment): msgspec.msgpack.encode(item) for item in answers}
    await store.transact({}, puts)


async def read_answer(
    store: MetadataStore, chain_key: str, deployment: Deployment
) -> DeploymentAnswer | None:
    if value := await store.get(_get_answer_key(chain_key, deployment)):
        answer = msgspec.msgpack.decode(value, type=DeploymentAnswer)
        if answer.deployment == deployment and answer.is_valid:
            return answer
    return None
