"""Subroutines that resolve references. A page of the dictionary is read and verified when it is first needed.

`pages` is the address of the reader's state: the int64s below, and a buffer.
"""

from chainfill.runtime.jit import subroutine
from chainfill.runtime.memory import WORD_SIZE, fill_bytes, load8, load16, load32, load64, store64
from chainfill.storage.format.file_reads import hash_range, read_range
from chainfill.storage.format.layout import PAGE_COUNT, PAGE_ENTRY, PART_ENTRY
from chainfill.storage.format.words import unpack_word

_DESCRIPTOR = 0
_ENTRY = 8
"""The address of the dictionary's entry in the footer."""
_CONTENT = 16
_BUFFER_USED = 24
READ_COUNT = 32
HAS_FAILED = 40
"""Once it is set, references are no longer resolved."""
_ADDRESSES = 48
_BUFFER = _ADDRESSES + 8 * PAGE_COUNT
_BUFFER_SIZE = 4 << 20
STATE_SIZE = _BUFFER + _BUFFER_SIZE + 2 * WORD_SIZE

_PART_ENTRY_SIZE, _PAGE_ENTRY_SIZE = PART_ENTRY.size, PAGE_ENTRY.size


@subroutine
def open_pages(pages: int, descriptor: int, entry: int, content: int) -> None:
    """`content` is the address of the whole verified dictionary, or 0 to read from `descriptor`."""
    fill_bytes(pages, 0, _ADDRESSES if content else _BUFFER)
    store64(pages + _DESCRIPTOR, descriptor)
    store64(pages + _ENTRY, entry)
    store64(pages + _CONTENT, content)


@subroutine
def has_all_pages(pages: int) -> bool:
    return load64(pages + _CONTENT) != 0


@subroutine
def _read_page(pages: int, number: int) -> int:
    entry = load64(pages + _ENTRY)
    page_entry = entry + _PART_ENTRY_SIZE + _PAGE_ENTRY_SIZE * number
    size, used_size = load32(page_entry + _PAGE_ENTRY_SIZE) - load32(page_entry), load64(pages + _BUFFER_USED)
    page = pages + _BUFFER + used_size
    if (
        load64(pages + HAS_FAILED)
        or used_size + size > _BUFFER_SIZE
        or not read_range(load64(pages + _DESCRIPTOR), page, size, load64(entry) + load32(page_entry))
        or hash_range(page, size) != load64(page_entry + 4)
    ):
        store64(pages + HAS_FAILED, 1)
        return 0
    store64(pages + _BUFFER_USED, used_size + size)
    store64(pages + READ_COUNT, load64(pages + READ_COUNT) + 1)
    store64(pages + _ADDRESSES + 8 * number, page)
    return page


@subroutine
def locate_word(reference: int, pages: int) -> int:
    """Return the address of the packed word that the 3 bytes at `reference` name, or 0 after a failure."""
    number, content = load8(reference), load64(pages + _CONTENT)
    if content:
        return content + load32(content + 4 * number) + load16(reference + 1)
    page = load64(pages + _ADDRESSES + 8 * number) or _read_page(pages, number)
    return page + load16(reference + 1) if page else 0


@subroutine
def read_word(output: int, reference: int, pages: int) -> None:
    word = locate_word(reference, pages)
    if word:
        unpack_word(output, word)
