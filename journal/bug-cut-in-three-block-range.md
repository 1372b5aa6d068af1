# A hidden cap cut the middle block of a range of three

**Found by** seed 376914918 of the provider campaign, and explained by an independent tester (a model).

**Symptom.** A provider kept the last 100 logs of a response and added those of the first block. With a range cap of 3, 240 of 7,061 events were missing for good.

**Cause.** The logs of a range's first block were separated from the rest only in ranges of four blocks or more, the narrowest that are padded.
Three blocks suffice to hide a cut between the first and the last.

**Fix.** The rule applies from three blocks on, there only to responses that are large enough for a hidden cap. With two blocks a cut
affects the first or the last, whose counts the proof compares with the neighboring responses.

**Cost.** Some more queries where a new or faulty endpoint serves dense ranges of three blocks.

**Test.** `test_cut_in_the_middle_block_of_a_narrow_range_loses_no_log`.
