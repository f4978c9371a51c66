# After a forced recovery, clients that had lost nothing got final errors

Found by the audit's `blackout` scenario. **Fixed for consumers when two logs survive; open for writers, and with one log.**

**How it showed.** All nodes lost power, and one never returned. Both survivors had every change, yet a Kafka consumer at the end was told that its offset was
lost. Numbered HTTP writers get `WRITER_FORGOTTEN`, and idempotent producers some failed batches.

**Cause.** The safe point was the last commit that the survivor's disk knew of, and a disk learns of a commit only with the next entry.

**Fix.** The safe point is now the last entry that a majority holds, if they took it in the term in which they still are. Every later leader must have that entry.

**Why the rest stays.** Take two runs. In one the last write reached only disks that are now gone, or gone back. In the other it was never sent. The survivors
are the same in both, byte for byte, so only the client can tell them apart.

| Client | What it shows |
| --- | --- |
| The library's reader or writer | Its epoch, or its last acknowledged batch for the shard. It is told only of a real loss. |
| A numbered HTTP writer | A number, which may skip and does not say which shards earlier requests went to. Its next request is the same in both runs. |
| A Kafka consumer past the safe point | An offset. A deposed leader's log may have other changes under it. |
| An idempotent producer | Its epoch and sequence number. A stock client takes a new epoch after a timeout, and begins it at 0, so its next batch is then the same in both runs. |

So these must get the error in both runs or in neither, and a silent loss is the worse. Two survivors that agree do not help, since one of their disks may be the one that has gone back.

Two narrower cases looked as if they could be spared:

- A producer that has kept its epoch, and comes with just the number that the intake expects. The intake would have to store its last part's number for every shard, and find that very part last in each, at or below its safe point.
  Each shard would also have to refuse for good the parts of rounds that the intake has lost, or the retry would be saved twice. A round that was under way spoils the match, so only an idle intake would gain.
- An HTTP writer whose previous number is the last that the recovered shard has of it. That fails whenever the previous request went to other shards, and a shard does not know whether it has a request's last part.

The second was built as a trial, and dropped, since it failed silently in two ways:

| Run | What the trial did |
| --- | --- |
| The survivor has only the first part of request 1. | It took request 2, and the writer never heard of its loss. A mark on the last part would mend that. |
| Request 2 is acknowledged and lost. A copy of it, which a proxy has held, comes after the recovery. | It saved the copy, over another writer's newer value. Nothing mends that: the copy has the bytes of a first sending. |

The producer's case was not built. A late copy of its lost batch has just the expected number too.

**Cost.** None.

**Test.** `RecoverAllTest.aKafkaConsumerAtTheEndGoesOnIfBothSurvivorsHaveAllThatItRead`, and for the rest the known issue's test. `NextNumberTest` has the two runs.
