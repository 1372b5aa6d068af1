# Four checks of the branch took "unknown" for "yes"

**Found by** reviews. None was seen in a run.

| Check | Was | Now | Cost |
|---|---|---|---|
| An anchored call with a permit for one call | Counted as anchored, without the anchor | The anchor follows in its own request. Like a split batch, that shows the endpoint's branch but not one backend's | A call for each such call |
| Blocks that a shortcut hides | Counted as shared by two heads, and were confirmed | No block above any followed head's links is confirmed | One round of links |
| A lower head after an unlinked one | Counted as its ancestor for good, so a gateway passed for one node that unwinds | It is tested again once the links are known | None |
| A failed `eth_chainId` | Let the head's blocks be saved | They wait. After a wrong id, up to 32 right ones in a row are needed | A failing method stalls the head, with its error |

**What remains.** A gateway that sends every `eth_chainId` to a node of the right chain, and the other calls to a fork, answers like one honest node. If it mixes them, blocks are saved until the first wrong id.
A batch with the header would cost a call for each block, and a gateway may split it.

**Tests.** `tests/rpc/test_anchored_calls.py`, `test_no_block_is_confirmed_that_a_shortcut_hides_on_the_branch_of_another_head`, `test_switches_between_branches_show_several_backends_once_the_heads_are_linked`,
`test_no_block_is_saved_while_its_chain_id_is_unknown`, `test_no_block_is_saved_of_a_fork_whose_chain_id_another_backend_answers`.
