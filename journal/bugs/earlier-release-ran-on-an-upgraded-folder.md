# 0.4.0 ran on an upgraded folder

**Found by** a tester. After an upgrade, 0.4.0 was started on the folder again. In a cluster it ended with `INTERNAL`. On a lone node it ran, read the running clock's
times as wall times, and deleted fresh changes.

**Cause.** The journal went on in its open segment, whose header still had version 1, and the catalog's file keeps its format until the catalog changes.

**Fix.** A start writes the last segment again anyway. It now gives the header this release's version, which is durable before any new record. The header fits one
sector, and the two versions differ only in the kinds of record.

**Cost.** None.

**Test.** `JournalTest.aStartRaisesTheVersionOfAnEarlierReleasesSegment`.
