# `args.NAME=` missed the events whose text shows U+FFFD

**Found by** an independent tester (a model), who filtered by a string that a response had shown. SQL found the event, and the filter did not.

**Cause.** A response has U+FFFD for bytes that are not valid UTF-8, but the filter compared the stored bytes.

**Fix.** If a value of the filter has U+FFFD, the kernel compares character by character, with the renderer's rule for invalid bytes.
Doing that for every value took 87 to 92 ns a row instead of 46, on strings with a common prefix of 26 bytes. Other values now take 45 to 46 ns again.
An indexed string is a hash, and is not affected.

**Test.** `test_string_with_invalid_utf8_equals_its_rendered_text`, against Python's decoder.
