"""Tables of responses, and what `choose_head` makes of them.

A block is named by its branch and its number. Branch "a" is stored through block 20 and finalized through 10.
Branches "b" and "c" leave it after block 18, and "d" after block 5.
"""

import pytest

from chainfill.coordinator.head.block_tree import Branch
from chainfill.coordinator.head.follower import HeadFollower
from chainfill.coordinator.head.shown_heads import Poll
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import AppendBlocks, BlockId, ProposeDefinition, SetBase, SetFinalized
from chainfill.model.config.model import MAX_BLOCK
from chainfill.rpc.headers import BlockHeader
from tests.coordinator.model import DEFINITION

FORK_BLOCKS = {"a": 0, "b": 18, "c": 18, "d": 5}
UNLINKED_BLOCK = 60


def get_hash(branch, number):
    return f"{branch if number > FORK_BLOCKS[branch] else 'a'}{number}".encode()


def build_header(branch, number):
    return BlockHeader(number, get_hash(branch, number), get_hash(branch, number - 1), number)


def build_follower(endpoint_count, linked_branches=FORK_BLOCKS):
    state = ChainState()
    hashes = tuple(get_hash("a", number) for number in range(1, 21))
    base = SetBase(BlockId(0, get_hash("a", 0)))
    state.apply(1, [ProposeDefinition(DEFINITION), base, AppendBlocks(hashes), SetFinalized(10)])
    follower = HeadFollower(state, list("xyz"[:endpoint_count]), 0)
    follower.tree.add_headers(
        build_header(branch, number) for branch in linked_branches for number in range(1, 56)
    )
    return follower


def choose_after(responses, endpoint_count, follower=None):
    """Each response is "SECONDS:ENDPOINT:BLOCK", and "*COUNT" repeats it. Block "f25" is a tag."""
    follower = follower or build_follower(endpoint_count)
    for response in responses.split():
        response, _, count = response.partition("*")
        seconds, index, name = response.split(":")
        now, source = float(seconds), follower.sources[int(index)]
        if name[0] == "f":
            source.finalized_block, count = int(name[1:]), "0"
            follower.has_changed = True
        for _ in range(int(count or 1)):
            head = follower.record_head(source, build_header(name[0], int(name[1:])), now, now)
            head.record_poll(Poll(now, 0))
            source.record_answer(head, now)
        source.ready_time = now if source.is_awaited else source.ready_time
        source.is_awaited, source.identified_time = False, now
        choice = follower.update_choice(now)
    return choice


def describe_choice(choice):
    words = []
    if choice.may_roll_back:
        words.append(f"roll back to {choice.line[0].branch.ancestor_block}")
    elif choice.lead is not None:
        number = min(choice.lead.branch.number, choice.last_shared_block)
        words.append(f"confirm {get_hash(choice.lead.head.header.hash.decode()[0], number).decode()}")
    if choice.first_disputed_block < MAX_BLOCK:
        words.append(f"dispute {choice.first_disputed_block}")
    return ", ".join(words + ["sample"] * bool(choice.absence_times)) or "wait"


ONE_URL = {
    "growth": ("1:0:a20 2:0:a22", "confirm a22"),
    "lower head": ("1:0:a17", "wait"),
    "head has fallen": ("1:0:a30 2:0:a22 5:0:a22", "confirm a30, sample"),
    "higher head is gone": ("1:0:a30 2:0:a22 5:0:a22*128", "confirm a22"),
    "reorg before its samples": ("1:0:a20 2:0:b21", "confirm a18, sample"),
    "reorg": ("1:0:a20 2:0:b21*32", "roll back to 18"),
    "shorter reorg": ("1:0:a20 2:0:b19*32", "roll back to 18"),
    "late backend": ("1:0:a20 2:0:b21*20 2.1:0:a20 2.2:0:b21*100", "confirm a18, sample"),
    "only one backend answers": ("1:0:a20 2:0:b21*20 2.1:0:a20 2.2:0:b21*128 12:0:b21", "confirm a18"),
    "late backend has followed": ("1:0:a20 2:0:b21*20 2.1:0:a20 2.2:0:b21*128 12.2:0:b21", "roll back to 18"),
    "backend below the fork": ("1:0:a20 2:0:a18 3:0:a20 4:0:b21*128 12:0:b21", "confirm a18"),
    "backend above the fork": ("1:0:a20 2:0:a19 3:0:a20 4:0:b21*128", "roll back to 18"),
    "node unwinds": ("1:0:a20 2:0:a19 3:0:a18 4:0:b21*128", "roll back to 18"),
    "three backends": ("1:0:a20 2:0:b21 3:0:a19 3.1:0:b21", "confirm a18, sample"),
    "backend below the tip, shorter branch": ("1:0:a20 2:0:b20 3:0:a19 3.1:0:b20", "confirm a18, sample"),
    "new branch shown once": ("1:0:a20 2:0:b19 2.1:0:a20*200", "confirm a18"),
    "new branch is gone": ("1:0:a20 2:0:b19 4:0:a20*128 12:0:a20", "confirm a20"),
    "new branch may be on another backend": ("1:0:a20 2:0:b19 4:0:a20*128 11:0:a20", "confirm a18"),
    "samples have missed it": ("1:0:a20 2:0:b19 4:0:a20*128 5:0:b19 9:0:a20*128", "confirm a18"),
    "new branch after a return": ("1:0:a20 2:0:b21*32 3:0:a20 5:0:a20*128 6:0:c21*128", "roll back to 18"),
    "stopped backend": ("1:0:a20 2:0:b25 3:0:a21 31:0:b25 31.5:0:a22", "confirm a18, sample"),
    "stopped backend is outgrown": ("1:0:a20 2:0:b25 3:0:a21 32:0:b25 33:0:a22", "confirm a22"),
    "only an outgrown backend answers": (
        "1:0:b19 2:0:a20 3:0:a21*128 5:0:a21 6:0:b19*128 19:0:b19*128",
        "wait",
    ),
    "stopped below the finalized tag": ("1:0:a20 2:0:b45 2.1:0:a20 3:0:f21", "roll back to 18"),
    "stopped above the finalized tag": ("1:0:a20 2:0:b45 2.1:0:a20 3:0:f20", "confirm a18, sample"),
    "two new branches": ("1:0:a20 2:0:b21*16 2.1:0:c21*16", "roll back to 18, sample"),
    "unlinked head": (f"1:0:a20 2:0:a{UNLINKED_BLOCK} 2.5:0:a20", "wait"),
    "unlinked head is later": (f"1:0:a21 2:0:a{UNLINKED_BLOCK}", "confirm a21"),
    "deep fork": ("1:0:a20 2:0:d21", "confirm a20, dispute 6, sample"),
    "deep reorg": ("1:0:a20 2:0:d21*32 4:0:d21", "roll back to 5, dispute 6"),
    "shorter deep reorg": ("1:0:a20 2:0:d15*32 4:0:d15", "dispute 6"),
    "fall below finality before its samples": ("1:0:a20 2:0:a8 4:0:a8", "confirm a20, sample"),
    "fall below finality": ("1:0:a20 2:0:a8*128 4:0:a8", "confirm a20, dispute 9"),
    "backend lags below finality": ("1:0:a20 2:0:a8*128 3:0:a20 4:0:a8", "confirm a20"),
    "shorter deep reorg grows": ("1:0:a20 2:0:d15*32 4:0:d16", "roll back to 5, dispute 6"),
}
TWO_URLS = {
    "first poll is due": ("1:0:a20 9:0:a20", "wait"),
    "first poll is due beside a node that may grow on an abandoned branch": ("1:0:a20 2:0:a21", "wait"),
    "one lags": ("1:0:a22 1:1:a20", "confirm a22"),
    "silent one is ahead": ("1:0:a25 1:1:a20 5:1:a21", "confirm a21"),
    "one has left": ("1:0:a20 1:1:a20 2:0:b19*32 3:1:a20", "roll back to 18"),
    "the other grows on": ("1:0:a20 1:1:a20 2:0:b19*32 3:1:a21", "confirm a18"),
    "each has left the other's branch": (
        "1:0:a20 1:1:b21 2:0:b21*128 4:0:b21 4:1:a20*128 6:1:a20",
        "confirm a18",
    ),
    "nobody was seen to move": ("1:0:b21*32 1:1:a20 20:0:b22", "confirm a18"),
    "the other is outgrown": ("1:0:b21*32 1:1:a20 32:0:b22", "roll back to 18"),
    "idle far ahead": ("1:0:b40*32 1:1:a20 3:0:b52 32:0:b52", "confirm a18"),
    "far ahead without growth": ("1:0:b52*32 1:1:a20 32:0:b52", "confirm a18"),
    "the other has never answered": ("1:0:b21*32 9:0:b21", "wait"),
    "deep fork beside the tip": ("1:0:a20 1:1:a20 2:0:d21*32 9:0:d22", "confirm a20, dispute 6"),
    "deep fork is overruled": ("1:0:d21*32 1:1:a20 9:1:a21 32:1:a22", "confirm a22"),
    "deep fork outgrows the tip": ("1:0:d21*32 1:1:a20 32:0:d22", "roll back to 5, dispute 6"),
    "old fork below finality": ("1:0:d8*32 1:1:a20 5:0:d8", "confirm a20, dispute 6"),
    "old fork below finality is overruled": ("1:0:d8*32 1:1:a20 5:0:d8 9:1:a21 32:1:a22", "confirm a22"),
    "one has fallen below finality": ("1:0:a20 1:1:a20 2:0:a8*128 4:0:a8 4:1:a20", "confirm a20"),
    "both have fallen below finality": (
        "1:0:a20 1:1:a20 2:0:a8*128 2:1:a7*128 4:0:a8",
        "confirm a20, dispute 9",
    ),
    "move to a fork below finality": ("1:0:a20 1:1:a20 2:0:d8*32 4:0:d8", "confirm a20, dispute 6"),
}


@pytest.mark.parametrize("name", [*ONE_URL, *TWO_URLS])
def test_choice(name):
    responses, expected = (ONE_URL | TWO_URLS)[name]
    assert describe_choice(choose_after(responses, 1 if name in ONE_URL else 2)) == expected


@pytest.mark.parametrize("linked_branches", ["ab", ""], ids=["linked", "unlinked"])
def test_switches_between_branches_show_several_backends_once_the_heads_are_linked(linked_branches):
    """A lower head after an unlinked one may be an ancestor, as one node that unwinds would show."""
    follower = build_follower(1, linked_branches)
    choose_after("1:0:a30 1.1:0:b25 1.2:0:a22", 1, follower)
    follower.tree.add_headers(build_header(branch, number) for branch in "ab" for number in range(19, 31))
    assert not choose_after("2:0:b22*128 4:0:b22", 1, follower).may_roll_back


def test_no_block_is_confirmed_that_a_shortcut_hides_on_the_branch_of_another_head():
    follower = build_follower(2, "a")
    lower, higher = BlockHeader(70, b"e70", b"e69", 70), BlockHeader(90, b"a90", b"a89", 90)
    choose_after("1:0:a30 1:1:a20", 2, follower)
    for header, target_block in (lower, 22), (higher, 30):
        follower.record_head(follower.sources[1], header, 2, 2)
        parent, target = BlockId(header.number - 1, header.parent_hash), build_header("a", target_block)
        follower.tree.add_shortcut(parent, BlockId(target.number, target.hash))
    follower.update_choice(2)
    [report] = follower.decide_report({number: get_hash("a", number) for number in range(21, 31)})
    assert report.confirmed_block == 22


def test_cost_of_a_choice_is_not_cubic_in_the_number_of_branches(monkeypatch):
    follower, branch_count = build_follower(1), 60
    follower.is_following = True
    for index in range(branch_count):
        number = 21 + index // 2
        header = BlockHeader(number, f"e{index}".encode(), get_hash("a", number - 1), number)
        follower.record_head(follower.sources[0], header, 1 + index / 100, 1 + index / 100)
    calls, find_fork = [], Branch.find_fork
    monkeypatch.setattr(Branch, "find_fork", lambda *branches: calls.append(1) or find_fork(*branches))
    assert follower.update_choice(2).reason
    assert len(calls) < 10 * branch_count**2
