# An `apply` after a temporary pruning error lowered the watermark

**Found by** an independent tester (a model).

**Symptom.** An endpoint refused old blocks as pruned for a few seconds. At a later `apply`, the watermark fell from 100,213 to null, and saved blocks were fetched again.

**Cause.** A response to a permit of an earlier term is suspect while an omission is being audited, and the refusal was recorded like an omission.

**Fix.** A refusal is marked as such. It restricts the endpoint's history, but makes no response suspect and earns no extra samples. Pruning without an error still does both.

**Test.** `test_refusal_of_pruned_blocks_makes_no_response_of_an_earlier_term_suspect`.
