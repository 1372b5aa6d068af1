# A config file only fast-forwards

## Problem

The stored config has two writers, `apply` and each node's file, and no order between them. Commit 311ec84 reconstructed one at each start:
a three-way merge for each chain, endpoint and field, 2,000 digests of earlier values, a copy of the file that a running node kept, and
layouts of every node's URLs. That took 532 lines in three modules and 1,627 lines of tests, had about twenty journal entries of bugs, and still misjudged a
file in five ways. The scenarios of those entries are now rows of `tests/supervisor/test_config_starts.py`; the tests that they name are gone.

## Options

| Option | Result |
|---|---|
| Repair the merge | Four of the five cases have two histories that leave the same evidence |
| After the first `apply`, ignore all files | Simple, but one `apply` ends edit-and-restart for good, also once the file is current again |
| A setting that names the owner | One more thing to set, and a wrong setting reverts silently |
| Fast-forward (chosen) | A file replaces the stored config if that is the file of the node's previous start. Otherwise nothing of it counts, and a warning gives the command |

## Where equal content is not enough

The plain rule reverts an `apply` in two histories, so each has a condition that only makes it stricter.

1. Apply B, restart with B, and replace the machine with one that has the old file A. Or restore, or upgrade. So these starts never replace a config that was ever applied.
   Without an `apply` they do, or a container without a disk could never remove anything. The price: an outdated file on a replacement machine then reverts the config.
   It logs that, and deletes no events.
2. Start with A, edit the file to B, apply it, undo that by applying a copy of A, and crash. Comparing a revision instead of the content would stop that, but also ignore an edit
   that is made after the undo, which was one of the five cases. The two differ only in when the file was edited. So after an `apply` that changed anything, the file must be newer
   than it. A wrong clock or file time gives one of the two plain rules, and nothing worse.

## A node's own URLs

Wrong guess: that own URLs can be paired with the stored ones by index, with no state. While a reordering is rolled out, a node's URL then gets the permits and the
workaround of another endpoint, which is [how events were lost](bug-reordered-rpc-urls-swap-audit-findings.md). While an added entry is rolled out, the other nodes
would use the editor's proxy. So each stored endpoint has an id, and a start binds the node's URLs to ids. An edit touches no other node's record.
Options such as a rate limit are now always the stored ones; before, they were those of the leader's file.

The table found one bug in this: a binding outlived a change of `chain_id`. An independent tester (a model) found another. The upgrade bound every
URL anew, so a node whose file still had a key that another node had rotated went back to it. The upgrade now converts the layouts of format 3.

## Secrets

A wrong secret used to [count as a new one](bug-wrong-secret-drops-applied-urls.md). Now the node exits, and `--replace-secret` makes the change deliberate.
`apply --replace-secret` would not be left in a service file, but it needs running stores, and ends every node's own URLs. Two starts need no flag: the first after a restore, since
a new machine of `run` has a new secret and the backup still has the URLs, and one of `run` or `cluster` that lacks its file `secret` and knows of no `apply`.

## The warning

API processes have no key for the stored URLs, so the supervisor compares and writes the text to a file. It reads the config file again, since after
an edit in place and an `apply`, the file that the node started with would give a false warning.

## What became stricter

A rotated key in a file that lacks an applied source no longer counts, so the revoked key stays in use until an `apply`. `test_key_rotation.py` asserts that now.
The three-way merge had been [chosen for this case](credentials-and-config-ownership.md).
