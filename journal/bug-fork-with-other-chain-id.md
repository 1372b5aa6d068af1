# Blocks of a fork with another chain id were saved

**Found by** an independent tester (a model). A URL began to serve a fork that had the stored tip, more blocks and another chain id. Up to 178 of its events were served as finalized.

**Cause.** A reported chain id counted for 4 s, and the fork's blocks linked to the tip.

**Fix.** Every head that is not stored needs a chain id that was requested after it. The call runs beside those for the head's ancestors and logs.

**Cost.** One call for each new head, instead of at most one in 4 s.

**Limits.** A call that fails does not stop the head, and a gateway may send it to another backend than the head's.

**Test.** `test_no_block_is_saved_of_a_fork_with_another_chain_id_that_continues_the_tip`.
