# Groups: one register, one open request, and which reports to trust

**Problem.** Sixty groups of four workers must cost next to nothing, yet a hand-off must be released within milliseconds, and
never on progress that can still be taken back.

## The conversation

Each worker keeps one request open that says all it knows, and the answer says all it must know. Nothing is a delta, so a lost,
late or repeated message needs no handling, and a new coordinator learns everything from the next round. Polling every 50 ms
would have been as simple, at 4,800 requests a second for 240 workers against the 96 measured below; it was not built.

A group is one register. A register for each stream would make smaller writes, but granting, fencing and seeking would then need
to change many at once. Epochs are stamps of the shard, since a counter would start again when a group is dropped and made anew,
and the workers' database would then fence out every new worker.

## Which reports count

With checkpoints in the cluster, a giver has arrived once its checkpoint is durable. The price is one log entry for each hand-off.

With cursors in the workers' database, a restore can take progress back unseen. The first rule considered was: opening a stream
before a hand-off that it had passed voids the reports from there on. It has a hole. The giver reports T while the gainer is still
behind; the database is restored; the gainer opens first. It never passed T, so nothing is voided, and the giver's stale report
lets it through. So every grant voids every report, and workers are asked again only while a stream waits. Reports then need no
durability at all. The price is that a hand-off needs a live worker on each giver.

## Measured

In the simulation, so in simulated time. With three nodes, three workers and 500 writes a second, over 12 seeds, the longest wait
was 13 to 17 ms undisturbed, 13 to 18 ms through resizes from 4 to 7 to 2 streams, and 14 to 16 ms while a worker left and another
joined.

Messages a second in an idle cluster of 48 nodes, with 32 streams and 240 workers:

| Workers | All | Of the group protocol | Pings | Pages | Replication |
| --- | --- | --- | --- | --- | --- |
| Plain readers | 3,135 | 0 | 2,647 | 0 | 480 |
| 60 groups, first version | 4,678 | 382 | 3,486 | 227 | 561 |
| 60 groups | 4,277 | 382 | 3,407 | 0 | 480 |

The first version never came to rest. A checkpoint moved its shard's stamp, which moved other groups' cursors, which were
checkpointed in turn. Now only a group that has had changes writes. Two thirds of what is left is pings, on the links from the
workers' nodes to the coordinators'. Connecting each worker to its coordinator would only move those links.

## Each rule has a test that needs it

Each rule was removed in turn, and the tests of `braid.group` and `HoldingsTest` were run.

| Rule removed | One test that then failed |
| --- | --- |
| A gainer waits for its givers | `aGroupWaitsForItsOwnSlowGiverAndNoOtherGroupDoes` |
| Opening a stream voids the reports | `aRestoredDatabaseVoidsWhatTheGiverHadReported` |
| Workers report again when asked | `aGiverReportsAgainWhenAskedAndAlsoIfItIsRetired` |
| Retired streams keep a worker | `aSeekBackAcrossResizesWaitsAtEachAgain` |
| Only what is done is reported | `aGiverHasNotArrivedUntilItsChangesAreDone` |
| Only a durable checkpoint releases a gainer | `aGainerPassesOnlyOnADurableCheckpoint` |
| Arrival is reported before waiting | `aStreamReportsItsArrivalWhileItWaitsSoThatACycleCannotDeadlock` |
| Only the holder's epoch commits | `aLaterChoiceTakesAStreamFromAMemberThatThenCannotCommitIt` |
| A worker out of touch stops reading | `aPausedWorkerThatWakesGetsNoStaleBatchAndCannotCommit` |
