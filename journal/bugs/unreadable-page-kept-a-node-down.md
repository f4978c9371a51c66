# One unreadable page put a node into a crash loop

**Found by** a tester, with one flipped bit under btrfs.

**How it showed.** A read of the page failed with an I/O error. In a journal file or in `catalog`, every start ended with
`INTERNAL`. In a history file the node started, and stopped in the repair.

**Cause.** Only a wrong checksum counted as damage. And a repair writes in place, for which the kernel must first read a page that the
write covers only in part.

**Fix.** `Salvage` reads such pages as zeros, which the checksums then find like any other damage. A journal file that has any is replaced
by such a copy at the start, and a history file when a write to it fails. An only copy that has lost a write still refuses to start.

**Cost.** The copy needs the room of one file. A write to the journal that meets a page which went bad later still stops the node once.

**Test.** `MendingTest.aNodeWithUnreadablePagesStartsAndIsRepaired`. The simulated disk can now make a page unreadable.
