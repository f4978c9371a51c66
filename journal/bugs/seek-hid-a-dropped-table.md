# After a new snapshot, a Debezium copy kept the rows of a dropped table

**Found by** a tester.

**How it showed.** One migration altered a table and dropped another. The copy stopped for the first. After the manual's steps for a new snapshot it ran on, with all rows of the second.

**Cause.** The seek passes over the message of the drop, and a snapshot says nothing of a table that is gone.

**Fix.** When a snapshot is complete, the copy stops for a table that has older rows and was not scanned.

**Cost.** None.

**Test.** `DebeziumTest.copyStopsForADroppedTableWhoseMessageTheSeekHasPassedOver`, which failed without the fix.
