"""Finds the etcd members whose database is damaged.

A joining member gets the Raft leader's database file, which has no checksums. So each member's items are
read at the same revisions. A copy is damaged if an item fails its checksum, or if most other copies differ.
"""

import asyncio
from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

import xxhash

from chainfill.metastore.backends.etcd.client import EtcdCallError, EtcdClient
from chainfill.metastore.backends.etcd.messages import KeyValue, RangeRequest, StatusRequest
from chainfill.metastore.backends.etcd.store import PROBE_KEY, build_logged_read
from chainfill.metastore.checksums import is_damaged
from chainfill.supervisor.etcd_server import CALL_TIMEOUT_SECONDS

PAGE_ITEM_COUNT = 64
PAGE_TIMEOUT_SECONDS = 30.0
_FIRST_KEY = b"\0"
_COMPACTED_MESSAGE = "required revision has been compacted"


@dataclass
class MemberCopy:
    member_id: int
    is_leader: bool
    revision: int
    digest: bytes | None = None
    """None if the member has compacted the common revision: another one has stopped applying writes."""
    damaged_key: str | None = None


@dataclass(frozen=True)
class Verification:
    """All keys are client URLs. A member that is in neither set differs from as many as it agrees with."""

    copies: Mapping[str, MemberCopy]
    """Of the voters that answered."""
    intact_urls: set[str] = field(default_factory=set)
    damaged_urls: set[str] = field(default_factory=set)


async def verify_members(client: EtcdClient, urls: Iterable[str], key_prefix: str) -> Verification:
    """Raises `EtcdCallError` if a member fails after its first replies."""
    urls = list(urls)
    found = await asyncio.gather(*(_read_status(client, url) for url in urls))
    copies = {url: copy for url, copy in zip(urls, found, strict=True) if copy is not None}
    await _read_items(client, copies, key_prefix.encode())
    return judge_copies(copies)


def judge_copies(copies: Mapping[str, MemberCopy]) -> Verification:
    failed_urls = {url for url, copy in copies.items() if copy.damaged_key is not None}
    digests = {url: copy.digest for url, copy in copies.items() if url not in failed_urls}
    counts = Counter(digests.values()).most_common(2)
    if not any(digests.values()) or (len(counts) == 2 and counts[0][1] == counts[1][1]):
        return Verification(copies, damaged_urls=failed_urls)
    intact_urls = {url for url, digest in digests.items() if digest == counts[0][0]}
    return Verification(copies, intact_urls, copies.keys() - intact_urls)


async def _read_status(client: EtcdClient, url: str) -> MemberCopy | None:
    request = build_logged_read(RangeRequest(PROBE_KEY.encode()), PROBE_KEY.encode())
    try:
        header = (await client.call(url, request, CALL_TIMEOUT_SECONDS)).header
        status = await client.call(url, StatusRequest(), CALL_TIMEOUT_SECONDS)
    except EtcdCallError:
        return None
    return MemberCopy(header.member_id, status.leader_id == header.member_id, header.revision)


async def _read_items(client: EtcdClient, copies: Mapping[str, MemberCopy], key_prefix: bytes) -> None:
    """Set the `digest` or the `damaged_key` of each copy.

    Each page has its own revision, because etcd would compact a single one during a long scan.
    """
    digests = {url: xxhash.xxh3_128() for url in copies}
    start_key: bytes | None = _FIRST_KEY
    while digests and start_key is not None:
        revision = min(copies[url].revision for url in digests)
        request = RangeRequest(start_key, b"\0", PAGE_ITEM_COUNT, is_serializable=True, revision=revision)
        pages = {}
        for url in list(digests):
            if (items := await _read_page(client, url, request, key_prefix, copies[url])) is None:
                del digests[url]
            else:
                pages[url] = items
        end_keys = [items[-1].key + b"\0" for items in pages.values() if len(items) == PAGE_ITEM_COUNT]
        start_key = min(end_keys, default=None)
        for url, items in pages.items():
            for item in items:
                if start_key is None or item.key < start_key:
                    digests[url].update(xxhash.xxh3_128_digest(item.key) + xxhash.xxh3_128_digest(item.value))
    for url, digest in digests.items():
        copies[url].digest = digest.digest()


async def _read_page(
    client: EtcdClient, url: str, request: RangeRequest, key_prefix: bytes, copy: MemberCopy
) -> list[KeyValue] | None:
    """Return None if `copy` can have no digest."""
    try:
        reply = await client.call(url, request, PAGE_TIMEOUT_SECONDS)
    except EtcdCallError as error:
        if request.key == _FIRST_KEY and _COMPACTED_MESSAGE in str(error):
            return None
        raise
    copy.revision = reply.header.revision
    for item in reply.items:
        key = item.key.removeprefix(key_prefix).decode(errors="replace")
        if item.key < request.key or is_damaged(key, item.value):
            copy.damaged_key = key
            return None
    return reply.items
