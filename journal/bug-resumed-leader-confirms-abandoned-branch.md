# A leader that resumed from a pause confirmed an abandoned branch

**Found** by an independent tester (a model), also at 850cc974. One endpoint was fast and had stopped, and the other was honest and slower. The leader was paused for 6 or 10 s, during which the honest one had a reorg.
For up to 3.3 s after the pause, `latest` then had the abandoned blocks, up to 13 s after the reorg.

**Cause.** The stopped endpoint's first poll confirmed the stored tip before the other's had returned. A starting leader waits for every endpoint's first poll, but nothing raised that barrier again after a pause.

**Fix.** A pause of over 3 s [restarts the leader's chains](bug-lapsed-lease-counts-as-silence.md), and no earlier write passes. With a pause of 6 s the tester's script then got only refusals in the 10 s that it watches, as after a kill.
After a pause of 2.6 s, the abandoned blocks were served until 3.6 s after the reorg, which is within the promise.

**What that left.** Another tester paused the leader twice for 2.6 s, 0.2 s apart. Neither pause is a lapse, and the abandoned blocks were served until 5.9 s after the reorg.
[A confirmation is now dated by all endpoints](bug-confirmation-by-one-endpoint.md).

**Tests.** `test_paused_leader_discards_what_it_has_concluded_about_its_endpoints` in `tests/end_to_end/test_metadata_outage.py`, and `test_pause_of_the_process_counts_as_a_lapse_also_within_a_long_lease` in `tests/coordinator/test_terms.py`.
