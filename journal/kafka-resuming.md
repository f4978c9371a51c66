# Where a Kafka consumer resumes

Braid never answers a fetch with `OFFSET_OUT_OF_RANGE`, so 0.3.0 claimed that a consumer never skips. That closed one of
the ways. The others came from reading where the Java client, librdkafka and kafkajs get a position: a commit, a seek, a
search by time, and `auto.offset.reset`. Each case below has a test in `ResumingTest` or `ExpiryTest` that fails on 8cb17c9.
Only the chosen options were built, so there are no figures for the others.

## An offset beyond the end

A fetch beyond the end was refused, but only until the topic had grown that far. A commit was not checked at all.

| Option | Outcome |
| --- | --- |
| Store the end with each commit, and resume at the lower of the two | It hides the caller's mistake, and needs the same look-up. |
| Ask every shard of the partition at each commit | A message for each shard and partition, every five seconds for each group. |
| **Refuse, and ask the shards only if the door does not know that the offset exists** | Chosen. A door that serves the partition to anybody knows its end. |

The price: a connection's first commit of a partition waits for all of that partition's shards. A refused fetch is
remembered by its connection. A refused commit is not, since a tool may rightly try it again later.

An offset that a forced recovery made unsafe is still stored. Refusing it would leave the group at an older, safe offset,
and its next consumer would go on without hearing that it had processed lost changes.

kafkajs resets a group to the earliest by committing -2. Every client reads a negative offset as none, so a default
consumer then went to the end. The door now stores the earliest offset instead.

## A feed that was dropped and made anew

A stored offset has its feed's identity. But a commit got the identity of the feed that had the name just then, so a consumer
that outlived its feed stamped its old position as the new feed's.

| Option | Outcome |
| --- | --- |
| Begin a reused name's offsets in a new era | The only one that also protects offsets kept outside a group. It needs every dropped name to be remembered for ever, or one count for the cluster, of which a long holds 9,223. |
| Leader epochs | kafkajs and librdkafka 2.0 send none. |
| **Remember which feed a connection resumed in** | Chosen. A member on a new connection is taken to be in the feed of its last commit. A wrong guess costs it a replay. |

An offset that a program keeps itself is still not recognised, as in Kafka.

A test of this failed once after the fix: a door remembers a feed for a second, and gave the old number of partitions to a
client, which keeps that for five minutes. Metadata and committed offsets now look the feed up afresh.

## A partition with no commit

`auto.offset.reset` is `latest` by default, and librdkafka and kafkajs commit only partitions that gave them a record. So a group
skips what comes to a quiet partition while it is down, and what comes to a new topic before it notices the topic. Kafka does
the same. The coordinator cannot see the setting: the client asks another broker for the end, and names no group there.

| Option | Outcome |
| --- | --- |
| Commit the end when a partition is first assigned | A consumer set to `earliest` that crashed before its first commit would skip all history. |
| Commit 0 for partitions that are empty when assigned | Each console consumer would leave offsets behind, which `doctor` reports as a stopped group. It misses topics that are written before they are assigned. |
| **Store when the group began with a topic, and resume at the beginning if records have come since** | Chosen. It is the one answer that skips nothing under either setting. |

The price: a group set to `latest` can get a quiet partition's older records once. To keep that small, a group that has
committed nothing in the topic is treated so only for partitions that were empty when it began. The time is a door's clock, so a
wrong clock gives older records or Kafka's behaviour.

## A static leader that restarts

It is not told that it leads, or it would assign anew. So nobody watched for new topics.

| Option | Outcome |
| --- | --- |
| Kafka's cure: version 9 of JoinGroup, with `SkipAssignment` | librdkafka speaks version 5. By the Java client's source, a topic created while the leader is down is already in its first snapshot, and is missed too. |
| Rebalance when a leader restarts | It defeats static membership. |
| **The coordinator compares subscriptions with assignments once a second, while the group has no leader** | Chosen. One rebalance gives the group a leader again, so it cannot loop. |

A static member that restarts with other topics now causes a rebalance too. The first test of that passed on the old code,
since the Java client joins again by itself if it is given a topic that it no longer wants. Only an added topic was lost.
