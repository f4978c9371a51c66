# A folder of an unreleased build ended every node with `INTERNAL`

**Found by** a tester.

**How it showed.** Three nodes of a build from before 0.4.0, which gave that version too, wrote 50 changes. On their folders all three nodes of 0.4.0 stopped with
"This is a bug in Braid".

**Cause.** Between the two builds a piece gained three fields ahead of its body, under the same tag and the same version of the journal.

**Fix.** A log entry that has passed its checksum and does not decode stops the node with `UNSUPPORTED_VERSION`, and a message that names the likely cause.
No release wrote that format, so there is no reader for it.

**Cost.** None. The refusal comes once the shard applies the entry, when the folder has already been upgraded, so going back to that build takes a backup.

**Test.** `UnknownFormatTest`, on a disk that this build wrote.
