# A resize took a group beyond its size, and blocked it

**Found by** a tester (`groups/12`).

**How it showed.** Pages, the status and leaving all got `TOO_LARGE`.

**Cause.** Every edit was checked against the limit, but the new seats were not.

**Fix.** Only an edit that makes a group, adds a member or writes a Kafka group is refused. The rest is bounded by the number of streams.

**Cost.** A group can exceed 1 MiB by its seats. The shard's quota still holds.

**Test.** `WorkersInTouchTest.aFullGroupCanBeReadAndLeftAfterAResize`.

**Seen.** Each of the tester's scripts passed 3 of 3, and its control once.
