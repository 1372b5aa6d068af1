# An announced header proved blocks, and stalled the head

**Found by** two independent testers (models), all with `websocket_url`:

- An announcement with the empty root and no bloom, beside `[]` for 0.4 s, made 29 of 30 blocks `proven` without their event.
- A receipt and its log with a wrong transaction hash were served as `proven`. No root commits to that hash, and an announcement lists no transactions.
- An announcement with `"transactions": []` stopped the head until the leader restarted.

**Cause.** The full header was read only if the announced one failed to prove the block, and a retry used the same announced header again.

**Fix.** An announcement is a hint (`BlockHeader.is_announced`). Its list of transactions is ignored, it teaches no trait of the chain, and it replaces no header or link in the tree.
The full header of every announced block is read. The receipts and the query are sent beside it, and count only if root, bloom and timestamp are the same and the receipts are those of the listed transactions.
Otherwise they are read again. A wrong parent hash fails the read. The retry of any failed read fetches its headers again, and those correct their links.

**Rejected.** Reading the full header first needs less code, but adds a round trip to each block, which is what a subscription is meant to save.

**Cost.** One call for each announced block: 12.8 instead of 8.8 calls a second with 0.25 s blocks (calculated). No round trip.

**Tests.** `test_announcement_proves_nothing_that_the_full_header_refuses`, `test_wrong_field_of_an_announcement_changes_no_result`, `test_transaction_list_of_an_announcement_is_ignored`.
`test_announced_header_is_read_again_unless_its_root_proves_the_block` required the faulty behavior. Its replacement requires exactly one more call than a polled block takes.
