# A dead Kafka member blocked `group seek` and `group drop` for good

**Found by.** A tester.

**How it showed.** A consumer was killed, and its coordinator's node restarted within its session. Minutes later the group was still
"active".

**Cause.** Only a frontend that has read a group times its members out, and it reads one only when a Kafka request names it.

**Fix.** A frontend tells the leader of the group's shard every two seconds that it watches over the members. If none does for the
longest of their sessions and 10 s more, that leader removes them. A frontend that still has them then reads the group again.

**Cost.** One small request every two seconds for each Kafka group with members. A member's record has its session at the end; one
that was stored without it counts as having the longest, 30 minutes.

**Test.** `KafkaMembersTest`.
