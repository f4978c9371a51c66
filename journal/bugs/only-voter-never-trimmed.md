# A shard with one voter was never trimmed, and with damage it never grew

**Found by** independent tests of consensus and of alarms.

**How it showed.** After a recovery onto one node, expired changes stayed until the dead nodes were removed. With a flipped bit in an only copy, the shard neither grew nor was trimmed,
and a few such shards kept all others from growing.

**Cause.** An only voter did not trim by age if the cluster had more nodes. That guarded against a wrong wall clock, which ages no longer come from. A copy cannot pass damage, so each waited for the other.
The stuck moves filled their target's two places.

**Fix.** The guard is gone. A shard whose voters all lack history starts no move and takes no place.

**Cost.** None.

**Test.** `OnlyVotersRetentionTest`.

**Left.** The damaged shard stays on one disk until the file is trimmed.
