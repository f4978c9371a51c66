# Kafka's earliest took a low stamp for a great age

**Found by** seed 9005636: swinging clocks, shards without leaders, and a retention of 1 s.

**How it showed.** A Kafka consumer that began at `earliest` passed over five changes that were within retention, with no error.

**Cause.** A partition begins after the highest stamp that any of its shards has given up. Lower stamps of the other shards were taken to be past retention too.
`StampSync` makes that true, but only for shards that it reaches. Here one shard saved changes 1.6 days of stamps below those that another was about to trim.
The first guess was the new shifts of dates. They play no part in the rule.

**Fix.** A leader times a write by its monotonic clock, at most a hundred times in a retention, and the replicas share those samples (`WriteAges`). Changes that are known to be within retention count
as stranded, as under a limit of size. The start waits if they leave retention within 3 s, and is refused otherwise.

| Rejected, none built | Why |
| --- | --- |
| Go by each shard's own lapsed files | They lapse up to an eighth of the retention apart, so nearly every start would be refused. |
| Store the ages by the running clock | It stands still while a node is down. An outage of an hour would then refuse starts for a day. |
| Trim nothing while a shard is out of reach | One dead shard would fill all disks. |

**Across restarts.** At first the samples were only in memory, so the stamp decided again once all replicas had restarted together. Now a sample goes into the log ahead of its write,
with its retention, unless a round of `StampSync` has just reached every shard. So a healthy cluster logs one for each new leader, and an outage refuses no starts for a day.
After a restart a logged sample has the age that the log or its history file shows. That leaves out the time for which the nodes were down, so a start may be refused for that much longer,
or in an idle shard for up to an eighth of the retention.

| Not chosen | Why |
| --- | --- |
| Go by the running age of the files alone | Tried. It broke `whatWasPastRetentionAtATrimStopsNoKafkaConsumerAfterARaise`: a file does not record its retention, so after a raise and a restart old changes seem young. |
| Store the samples in a file, and measure the outage by the wall clock | The clocks that were out of reach are likely to leap next, and would make the changes old again. A crash could also fall between the write and the file. |

**Test.** `UnevenTrimsTest.aKafkaConsumerIsRefusedIfAShardThatWasOutOfReachHasSavedBelowThem`. Its first version failed for the wrong reason, since a shift of dates had closed the shard. It now asserts that the stamps are low. `alsoOnceAllReplicasOfThatShardHaveRestartedTogether` covers the restart.
