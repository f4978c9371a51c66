# An announced restore admitted a newer folder

**Found by** an independent test of backups. A node was down at the backup and at `recover --restored`. It later joined on its newer folder and came to lead: readers lacked 66 acknowledged writes, and got 101 that had been given up.

**Cause.** The record let nodes take the new name by their ids, and listed every node with a replica, though nothing was known of a silent one's folder.

**Fix.** It lists [marked folders](../drawn-histories.md). That also keeps out the newer folder of a node that ran on another one at the announcement. A node that stops for its history now advises a salvage before an empty folder.

**Cost.** A node that was down at the announcement needs an empty folder.

**Tests.** The first two of `OtherHistoryTest`. A series of losses in the simulation now brings a newer folder back after any restore. Two tests of `LostFactsTest` had a silent node admitted; theirs now dies between its mark and the record.
