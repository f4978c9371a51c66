# A commit in an outage needs a witness

**The problem.** While a partition's shard had no leader, a Kafka commit was stored unchecked, and later judged by stamps. An independent test committed offset 50 in partitions of 10 records, and the group skipped 40:
with a slow clock, and with right clocks if the records came within 2 s. No later check can be exact, since the silent shard has closed no stamp.

| Option | Outcome |
| --- | --- |
| Refuse what the surviving replicas have not reached | It passed the script. But a follower hears of a commit up to 100 ms late, so under load it would refuse consumers the records that they have just read. |
| Store the survivors' end too, and resume there | Not built. It takes back sound commits, and so repeats records with no error. |
| Judge by terms, not stamps | Not built. A paused leader can go on in its term, and a cut-off survivor knows too old a one. |
| Let the commit's leader epoch show that the offset came from a fetch | Not built. librdkafka 2.0, kafkajs and kafka-python send none. |
| **Also ask the nodes what they have sent this client, and refuse the rest** | Chosen. |

**The rule.** An offset is stored if the group's stored offset, a survivor or the client's own fetches have reached it (`OutageCommit`, `Deliveries`). Any other gets `COORDINATOR_LOAD_IN_PROGRESS` in its own partition only.
An unbroken run of fetches from the stored offset also shows that a guarded member has skipped nothing.

**Costs.** A consumer whose own node died with the shard's majority has no witness for the last moments, and a synchronous commit then waits for the shard. A guarded one does for any step above one.
A node keeps about 130 bytes for each client and partition, up to a sixtieth of its heap, and updates that with each fetch that has records.

**With stock clients.** Java's, librdkafka 2.0 and kafka-python committed after each poll, under load, while two of six nodes were killed. In four runs, all 12 on a surviving node kept committing, and 10 of the 12 on a killed one.
The other two were guarded kafka-python consumers, which always hung before. They went on once the nodes were back. No program got an error.

An independent test then killed all three replicas and the consumers' nodes. Java's `commitSync` timed out after 60 s in 8 of 8, where 0.6.0 went on slowly. Acknowledging such a commit and keeping the last proven offset would spare that.
But `committed()` would then go back, and librdkafka, which does not commit an offset twice, would get a false expiry in a partition that stays quiet. So that was not built.

**More witnesses.** Before a node sends records, it now tells three other nodes of their offsets, and waits for the first answer or 100 ms (`Deliveries.tellWitnesses`). One of them outlives it and any two others.
An offset that no fetch has reached is refused as before. With over three nodes, each fetch with records costs three messages and a round trip, which was not measured. The offsets take up to another sixtieth of the heap.
`KafkaStartsTest.soDoesOneWhoseOwnNodeHasDiedToo` shows it for Java's client. A guarded member still waits, as it did in 0.6.0: only its unbroken connection shows that it got what it was sent. `checkedClientCommitsThoughItsNodeDiesWithAShardsMajority` is expected to fail.
