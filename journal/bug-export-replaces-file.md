# An export replaced another one's file without `--overwrite`

Found by an independent tester (a model). Of two overlapping exports to one name, the slower replaced the other's file and exited 0.

**Cause.** The name was checked only at the start.

**Fix.** A hard link gives the file its name only if that is free. Without hard links, as on FAT, the name is tested just before the rename.
The first fix created the name exclusively and then renamed; an independent tester (a model) saw that the file then appears empty for a moment.

**Test.** `test_file_that_appears_during_an_export_is_kept`, `test_file_is_complete_when_it_gets_its_name`.
