# Partitions that a member never heard of stayed unread for five minutes

**Found by** an independent test. A member of the consumer protocol missed the answer that gave it partitions, and another joined.

**Cause.** The coordinator took them back, and waited for a later heartbeat that lists the member's partitions. The member had nothing to change, so none came.

**Fix.** The list in the present heartbeat counts too, as in Kafka.

**Cost.** None.

**Test.** `UnheardGrantTest`.
