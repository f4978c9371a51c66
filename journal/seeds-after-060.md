# Fresh seeds after the fixes to 0.6.0

On f291f946, 1,497 of the 1,500 seeds from 61000000 passed and 3 failed. On 0.6.0, 9 of 20,000 had failed, but the simulation
has gained clients and checks since, so the rates do not compare. Replay with `./braid simulate --runs 1 --seed N` on that commit.
The first two are [fixed](bugs/fetched-part-saved-twice.md). None has a scenario test yet.

| Seed | What the checker says | What is known |
| --- | --- | --- |
| 61001095, 61001105 | A write has two positions. | The product. An idempotent Kafka producer's record is saved twice in a hashed table. A trace of the producer shows that it sent the batch once, so the repeat arises inside the cluster. |
| 61000372 | A minute was not enough for Turnover to catch up. | After a restore of 12 nodes and 200 shards, a team of Java workers "lacks notice of a loss", and neither of its two workers is a member. Not traced further: it may be the product or the checker. |

## The record that is saved twice

In both seeds the first copy has the stamp of an `Append` by which `ColdStart.save` stores the second of one intake's parts for a
new leader. The other copy comes later, presumably when the intake forwards that part and the shard fails to take it for a repeat.
Neither story has a recovery or a restore. 0.6.0 fetched parts only after a cold start, and since e146879c every new leader does.
So this is very likely a regression of [that fix](bugs/failed-kafka-write-landed-late.md).

By the code, a handover that is called off leaves an old number in `Proposer.pending`, and the leader fetches parts again in the same
term. `ProducerStates.follows` compares a forwarded part only with that old number, and not with what the `Append` has saved.
Both seeds pass if it also requires a number above the session's last saved one.

## Seed 1211

It fails in `RivalHistories` on 8306f7df and passes on f291f946. That shows no fix, since its story no longer has a second recovery.

On 8306f7df one side recovers only the catalog, and the other only shards 1 and 2, on node 4. After they meet, `LostRecoveries`
gives the catalog the records of those two recoveries, and nodes 3 and 5 copy the shards from node 4. Then every replica of both
shards is set aside, and a minute later they have no leader although all nodes are up. So it is an outage of the product.
It has since been [traced and fixed](bugs/unformed-catalog-asked-no-shard.md).

`RivalHistories` alone passed on f291f946 for the 725 seeds from 61100000, of which 201 had two recoveries.
