# Topic ids and the consumer protocol

Kafka 5.0 is to make `group.protocol=consumer` the default, and 0.6.1 refused it. This is a port of the design of 27879dc0.

## Topic ids

An id is the feed's identity and number. Inside the frontend it travels as a name that no request can carry, since it begins with half a surrogate pair.
So claims, turns and sessions needed no second key, and an id never reaches a later topic of its name.

| Request | Highest version | Why no higher |
| --- | --- | --- |
| Metadata, Fetch | 13, 18 | |
| OffsetCommit, OffsetFetch | 9 | Version 10 only names topics by id. Clients take that id from their present metadata, so it says nothing of where an offset was read. The first design had 90 lines for it. |
| Produce | 9 | A Java producer hung with 13 after an upgrade. |

## The consumer protocol

Kafka's coordinator could be embedded, but it starts threads and wants a compacted log. Braid's members instead carry a lease beside a classic assignment, so the rules for starts, losses and lag are written once.

| Question | Answer |
| --- | --- |
| What is stored? | Only leases. The next coordinator works the targets out from them. |
| When does an epoch rise? | Only when that member's partitions change. Kafka raises everyone's, which here would store the whole group for each member. |
| What stands for a join, at which a group is told of a stop? | Any heartbeat that gains partitions. Both go through `MembershipRequests.admit`. |
| How is a new or dropped topic noticed? | A heartbeat starts a lookup, and the next one uses it. The first design waited for it, so a silent catalog would have failed every heartbeat. |
| May the two protocols mix? | No. Kafka converts a running group; here its members stop first. |

**A wrong step of the first design.** As on Kafka, a session began anew with each coordinator. But Braid's coordinators move with shards and slow nodes, and in 4 of 400 random runs a dead member still held its partitions a minute after the faults.
Silence is now stored in steps of 3 s.

**What the port had to add,** because main had gained these guards since: a heartbeat stores the starts that a consumer chose itself, and watches a guarded member's offsets; a change of leases notes which topics the group has left;
and a fetch by id goes through the witnesses of commits like any other.

One random run in four with a Kafka group uses this protocol. It checks that no member's commit is taken in a partition that has been given out again.
