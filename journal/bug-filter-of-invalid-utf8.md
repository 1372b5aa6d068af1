# `args.NAME=` missed the events whose text shows U+FFFD

**Found by** an independent tester (a model), who filtered by a string that a response had shown. SQL found the event, and the filter did not.

**Cause.** A response has U+FFFD for bytes that are not valid UTF-8, but the filter compared the stored bytes.

**Fix.** The kernel compares a string character by character, with the renderer's rule for invalid bytes. It stops at the first difference, where it used to compare the sizes first.
An indexed string is a hash, and is not affected.

**Test.** `test_string_with_invalid_utf8_equals_its_rendered_text`, against Python's decoder.
