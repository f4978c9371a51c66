# 0.5.0 ran on the folders of 0.6.0

**Found by** an independent test of upgrades. After a rollback of the program alone, 0.5.0 was healthy and gave 486 of 1,000 changes. It saved half of the new ones in
shards where 0.6.0 never looks.

**Cause.** Stored records had gained fields, `Table.evenRanges` and `Table.pinned` among them, and no version was raised. A reader skips fields that it does not know.
[The same](earlier-release-ran-on-an-upgraded-folder.md) had happened a release earlier, and that fix left no test that would notice the next time.

**Fix.** The journal and the catalog's file share one `StoredVersion`, now 4, which is above what any release reads in either. The link's protocol is 7.

**Cost.** Going back takes a backup, as the manual always said. Java clients need the new jar.

**Tests.** `StoredFormatsTest` fails if a record gains a line under a released version. `LastReleaseIT` builds the last release from git, starts it on today's folder, and
expects `UNSUPPORTED_VERSION` and unchanged files. The upgrade tests have 0.6.0's data.

**Left.** 0.5.0 still runs on a folder that only 0.6.0 has written: neither can be changed. Formats that are written by hand, not as records, are not in the test's list.
