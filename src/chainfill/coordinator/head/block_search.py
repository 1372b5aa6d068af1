"""Searches through an endpoint's headers by number."""

from chainfill.coordinator.head.block_tree import NO_ANCESTOR
from chainfill.coordinator.head.endpoint_reader import EndpointReader
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import BlockId
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader

SEARCH_FANOUT = 8


class UnavailableBlockError(RpcError):
    def __init__(self, number: int) -> None:
        super().__init__(f"block {number} is not available")


class ChangedBlockError(RpcError):
    """The responses come from different branches or backends."""

    def __init__(self, number: int) -> None:
        super().__init__(f"block {number} is not the same on every backend")


async def require_header(reader: EndpointReader, number: int) -> BlockHeader:
    [header] = await reader.fetch_headers([number])
    if header is None:
        raise UnavailableBlockError(number)
    return header


async def fetch_block_hash(reader: EndpointReader, number: int) -> bytes:
    [header] = await reader.fetch_headers([number])
    # The parent of the first block that a node has is known only by this field.
    if header is None and (child := (await reader.fetch_headers([number + 1]))[0]):
        return child.parent_hash
    if header is None:
        raise UnavailableBlockError(number)
    return header.hash


async def confirm_ancestors(reader: EndpointReader, blocks: list[BlockId], head: BlockHeader) -> None:
    """Raise `ChangedBlockError` if one of `blocks` is not on the branch of `head`."""
    hashes = await reader.fetch_branch_hashes([block.number for block in blocks], head)
    for block in blocks:
        if hashes.get(block.number, block.hash) != block.hash:
            raise ChangedBlockError(block.number)


async def find_first_header(reader: EndpointReader, missing_block: int, head: BlockHeader) -> BlockHeader:
    """Return the lowest header of an endpoint whose blocks start above `missing_block`."""
    first = head
    while first.number > missing_block + 1:
        middle = (missing_block + first.number) // 2
        [header] = await reader.fetch_headers([middle])
        first, missing_block = (header, missing_block) if header else (first, middle)
    if any(await reader.fetch_headers([first.number - 1])):
        raise ChangedBlockError(missing_block)
    return first


def list_sparse_blocks(state: ChainState) -> list[BlockId]:
    """Return, in ascending order, the blocks below the hash-linked run whose hashes are stored."""
    hashes = {block.number: block.hash for block in state.header_chain.checkpoints} | {
        record.last_block: record.last_block_hash
        for record in state.records.values()
        if record.last_block_hash and record.id not in state.unverified_records
    }
    return [BlockId(*entry) for entry in sorted(hashes.items()) if entry[0] < state.blocks[0].number]


async def find_ancestor(reader: EndpointReader, state: ChainState, max_block: int) -> BlockId:
    """Return the highest stored block through `max_block` that the endpoint has, or `NO_ANCESTOR`.

    A backend that has stopped on the stored branch, or on a third one, can make the result too high.
    """
    ancestor = await _search_blocks(reader, [block for block in state.blocks if block.number <= max_block])
    if ancestor is None:
        blocks = [block for block in list_sparse_blocks(state) if block.number <= max_block]
        ancestor = await _search_blocks(reader, blocks)
    return ancestor or NO_ANCESTOR


async def _search_blocks(reader: EndpointReader, blocks: list[BlockId]) -> BlockId | None:
    low, high, is_low_missing = -1, len(blocks), True
    probes = sorted({max(0, high - 2**power) for power in range(high.bit_length() + 1)}) if blocks else []
    while probes:
        headers = await reader.fetch_headers([blocks[index].number for index in probes])
        for index, header in zip(probes, headers, strict=True):
            if header is None and not is_low_missing:
                raise UnavailableBlockError(blocks[index].number)
            if header is not None and header.hash != blocks[index].hash:
                high = index
                break
            low, is_low_missing = index, header is None
        probes = list(range(low + 1, high, max(1, (high - low) // SEARCH_FANOUT)))
    if low >= 0 and is_low_missing:
        try:
            return (
                blocks[low]
                if await fetch_block_hash(reader, blocks[low].number) == blocks[low].hash
                else None
            )
        except UnavailableBlockError:
            if high == len(blocks):
                raise
            return None
    return None if low < 0 else blocks[low]
