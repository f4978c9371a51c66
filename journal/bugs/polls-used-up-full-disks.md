# On full disks, polls stopped all reads

**Found by** a tester. After thousands of polls with `wait=0s` on three full disks, no read was answered, and the retention could not be lowered.

**Cause.** Each read of the present committed empty entries. Without room for history there is no checkpoint, so they stayed in the journal until its spare files were used up.

**Fix.** While full disks stall a shard, its leader proves that it leads by a round of messages: a trusted majority confirms its term, and its whole log is applied (`Replica.confirmLeadership`).
The end of a feed is then a stamp that its shards have passed already, so only the first reads cost entries. The model checks in each state that no such majority exists for a leader that lacks a commit, and finds one if untrusted voters count. Only `ModelTest`'s small bounds were run.

**Cost.** Three new messages. On full disks `latest` no longer follows the clock, and can be one stamp before a cursor that was given earlier, with no change in between. What changes a group still takes entries.

**Tests.** `FullDisksTest.readsOfThePresentTakeNoRoomOnFullDisks` failed without the fix. It replaces the script `polling-uses-up-full-disks`.
