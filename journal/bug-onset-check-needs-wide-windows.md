# A dense chain or a range cap hid pruning at the first header

**Found by** an independent tester (a model). A node had no headers below block 600, and pruned one of two declared contracts there. With 30 other logs a block,
or a range cap of 10, the chain went `live` with 1,102 of 1,402 events. So did f1caf36.

**Cause.** [The comparison at the first header](bug-kept-contract-hides-pruning.md) needs 20 blocks with the contract's logs, but read one window of 500 logs or of the range cap.
A narrower window, or a refused one, accepted the node.

**Fix.** It compares at least 64 blocks on each side, in several windows if necessary. If the unfiltered window is narrower or refused, it queries the declared addresses.
If that is refused too, the node counts as pruned.

**Cost.** Only for an endpoint without old headers: up to 12 calls for each empty window, so by calculation 96 for each read of 64 blocks under a range cap of 10.

**Remains.** A contract with logs in under 20 of the compared blocks is not judged, also where a hidden result cap, `start_block` or the finalized block leaves fewer.

**A window without any log** below the first header accepted the node too, because a complete node with an idle chain gives the same answers.
No call tells them apart, so one of the two has to lose. The node is now refused, since a stall loses no event, and logs rarely begin just at the first header by chance.
`test_log_of_block_1_does_not_hide_pruning_of_all_later_logs` passes, and the cost is the expected failure `test_log_of_block_1_shows_that_a_node_without_old_headers_has_its_old_logs[0]`.

**Tests.** `test_onset_at_the_first_header_is_found_with_narrow_windows` and `test_refused_window_does_not_rule_out_an_onset`.
