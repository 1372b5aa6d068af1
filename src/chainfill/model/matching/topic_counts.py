"""Records with how many topics the events of `"*"` sources occur, for the status's `source_warnings`."""

from collections.abc import Mapping


def get_topic_key(topic: bytes) -> int:
    return int.from_bytes(topic[:8])


class TopicCounts:
    """The numbers of topics with which the events of `"*"` sources have been seen on one chain."""

    def __init__(self) -> None:
        self.masks: dict[int, int] = {}
        """By `get_topic_key` of the first topic. Bit n stands for a log with n topics."""

    def add_masks(self, masks: Mapping[int, int]) -> None:
        for key, mask in masks.items():
            self.masks[key] = self.masks.get(key, 0) | mask
