# Snapshots kept nearly every old value

**Found by** an independent test. 1 MB of values took 182 MB after 22 snapshots.

**Cause.** Each snapshot kept every value of a span of 4 s, and beyond 16 spans the nearest were joined.

**Fix.** A leader holds the values in memory only while the stamp is being chosen, and logs that one stamp. It keeps 256 before it joins any.

**Cost.** Starting a snapshot takes one more round of messages. Each snapshot still keeps the values that it had, since its cursors resume for a retention: [the manual's bound was wrong](../settings-of-latest-values.md#what-snapshots-keep).

**Tests.** `SnapshotLivesTest.aSnapshotKeepsAtMostOneMoreValueOfEachKey`.
