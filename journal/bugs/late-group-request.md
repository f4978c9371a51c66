# A late copy of a drop, a seek or a commit undid what was done to a group since

**Found by.** A tester for drops and seeks, and a review for the other requests.

**How it showed.** One node was paused. `group drop` succeeded through another, and the group was made anew. When the node went
on, the new group vanished, and its job skipped changes. A late seek undid a later one in the same way.

**Cause.** The first copy of the request waited in the paused node's socket, and named only the group. So did a join, a commit of a
consumer that is no member, and the write that makes a Kafka group, whose revisions also began at 1 again after a drop. A
frontend started such requests even after their client had hung up.

**Fix.** A sender first gets a ticket from the group's coordinator: the record's revision, and a pass that is good for one term of
the shard. A seek, a drop and a worker's leave void the passes. A seek and a drop also need the revision, so they happen at most
once. A Kafka group's revisions begin at the shard's stamp. A frontend reads the ticket or revision, then checks that its client
still waits, and only then sends the change. No clock is trusted.

**Cost.** One more round trip and empty log entry for each join, seek, drop, commit without a worker, and new Kafka group. Of two
seeks of one group at the same moment, one can fail with `CONFLICT`. Five messages have a new field; nothing stored changes.

**Test.** `LateGroupRequestsTest`.
