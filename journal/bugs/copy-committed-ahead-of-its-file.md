# The Debezium copy lost events at a Ctrl-C, and revived rows in a replay

**Found by** an independent test of the connectors. Stopped while behind, `replica.py` lost up to 1,000 events nearly every time. If its commits across a second snapshot were lost, deleted rows came back.

**Cause.** Its commit was asynchronous and named no offsets, so librdkafka often took those of the next batch. And a replay was not harmless, since the file already knew the new snapshot.

**Fix.** The file has each topic's last applied offset, written in the rows' transaction, and records up to it are passed over. The group's commit names the offsets of the saved batch.
Reading from the file's offsets alone was simpler, but the manual's steps for a new snapshot move the group. A record counts as applied only if its time is not later either, so that a new cluster's low offsets are not skipped.

**Cost.** Two more SQLite statements for each event; not measured. Moving the group backwards no longer applies anything again.

**Tests.** `DebeziumTest.copyLosesNothingIfItIsStoppedOrKilledWhileBehind`, which failed without the fix, and `copyRevivesNoRowIfItsCommitsAcrossANewSnapshotAreLost`, which was run only with it.
