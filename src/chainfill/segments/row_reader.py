"""Decodes row groups of any segments, and reads the dictionary pages that their rows need."""

from chainfill.logs import LogBatch
from chainfill.segments.decoder import MAX_DEFERRED_WORDS, RowDecoder
from chainfill.segments.dictionary import DictionaryPages
from chainfill.segments.layout import RowGroup
from chainfill.segments.reader import Segment, SegmentReader


class RowReader:
    _pages: DictionaryPages

    def __init__(self, reader: SegmentReader, decoder: RowDecoder) -> None:
        self._reader = reader
        self.decoder = decoder
        self._dictionary: tuple[Segment, int] | None = None

    async def add_row_group(
        self, segment: Segment, group: RowGroup, encoded: bytes, expected_rows: int, blocks: tuple[int, int]
    ) -> int:
        """Decode the rows of `group` within the inclusive `blocks`, and return their number."""
        decoder, dictionary = self.decoder, (segment, group.dictionary_index)
        if dictionary != self._dictionary or decoder.deferred_count > MAX_DEFERRED_WORDS:
            await self._resolve_words()
            self._pages = await self._reader.read_pages(*dictionary, decoder.clause_pages)
            self._dictionary = dictionary
        first_block = blocks[0] if blocks[0] > group.first_block else -1
        last_block = blocks[1] if blocks[1] < group.last_block else -1
        return decoder.add_row_group(encoded, self._pages, expected_rows, first_block, last_block)

    async def take_batch(self) -> LogBatch:
        await self._resolve_words()
        return self.decoder.take_batch()

    async def _resolve_words(self) -> None:
        if self._dictionary is not None and self.decoder.deferred_count:
            page_numbers = self.decoder.list_deferred_pages()
            self.decoder.resolve_words(await self._reader.read_pages(*self._dictionary, page_numbers))
