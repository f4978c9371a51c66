# On a small full disk, the journal took all that retention freed

**Found by** a tester. On one full disk of 130 MB, history fell to nothing while the journal grew to 114 MB, and the node stayed out until 10 MB were freed by hand.

**Cause.** Entries stay in the journal until a checkpoint, which needs room for history. A full follower took them all the same, up to 4 MiB unsaved for each shard, and that write took
each byte as it was freed. The journal then tried to copy all of them, to reuse its files. And the leader kept up to 32 MiB of each log for it, which it had to take whole before it
reached the trim that made most of it needless.

**Fix.** A full follower takes a shard's entries only while its journal could still copy them (`JournalRoom`), and otherwise counts them against the free space. A shard that cannot do without it may finish what is under way.
The journal begins no copy that does not fit. A leader keeps no log for a full follower, which later gets a checkpoint. On that disk the journal now stays at 53 MB, and the node returns by itself.

**Cost.** A full follower falls behind somewhat sooner. If a second node then dies, the shard's reads can stop as well as its writes, as they did once the journal was full.

**Test.** `FreeingRoomTest.theJournalTakesNoneOfWhatRetentionFrees`.
