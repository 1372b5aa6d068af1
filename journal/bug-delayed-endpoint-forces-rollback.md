# An endpoint that was 8 s late brought an orphaned block back

**Found by** an independent tester (a model), with 12 s blocks and no fault.

**Cause.** The late endpoint showed an orphan that the prompt one had passed over. A new hash counted as an advance, and the later advance won.

**Fix.** An endpoint that has never shown the stored tip may just not have got there. While another endpoint has the tip, it causes a rollback only
once its branch has overtaken the other's head. Accepting any growth was a mistake that a second tester showed with an orphaned branch of two blocks.
Growth is enough only for a branch that was stored before, or once the other endpoint has stopped.
A block that the late endpoint had left is followed if it returns there.
An endpoint that showed the tip and then left it has seen both, and is believed as before.

The same happened behind one URL, so a head at the tip's height now also waits while any backend has the tip, for 8 calls in each such reorg
(`test_block_at_the_height_of_the_tip_waits_while_another_backend_has_the_tip`).

**Cost.** `latest` is refused while the late endpoint shows the orphan.

**Test.** `test_delayed_endpoint_does_not_bring_back_a_block_that_the_other_has_passed_over`.
