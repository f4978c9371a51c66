# True fields in Kafka's answers

0.5.0 filled in what the Java client needs, and left the rest at defaults or placeholders. Other clients take those for facts. librdkafka's lag was -1 in 105 of
142 samples, `kcat -e` had not ended after 15 s on a topic with some hundred records a second, and `kafka-topics --under-min-isr-partitions` listed every partition of a healthy topic.

## The end of a partition

A node knows the end only as far as its subscription has come, and a client takes an end at its own offset to mean that it has everything. After
[a false end](bugs/false-end-of-partition.md), a fetch said -1 unless the shards had confirmed the end at that very offset, on the guess that clients ignore -1.
Java's does. librdkafka and sarama store it.

| Option | Verdict |
| --- | --- |
| Always give the end that the node knows | The false end again. With that change, 4 of 200 random runs fail. |
| Ask the shards for every fetch | Not built. Records would wait for a round trip, and a consumer of 96 shards at 500 fetches a second would cause 48,000 questions a second. |
| Leave unconfirmed partitions out of the answer | By their sources, Java's client discards such an answer and sarama fails on it. And on a busy topic the offset moves before any confirmation comes, so `kcat -e` would still not end. |
| **Bound the end's age** | Chosen, and [later replaced](bugs/busy-consumers-end-is-old.md) by a question for every fetch. |

An end at the consumer's offset needs an answer of the shards from after its last rest, which commits an entry to rule out a deposed leader, and one from the second before the fetch. The node asks
when a fetch *arrives* and the last question is half a second old, once for all its consumers. A consumer whose last fetch waited in vain for 250 ms gets a new question with its next, as before.
So an answer with records waits for the shards only after a rest, or within a round trip of the start of a fetch that follows a long wait. Before, every record of a quiet topic waited for its neighbours' ends.

The price is that a consumer which keeps getting records may be told that it is at the end while a record acknowledged within the last second is on its way. -1 remains for a consumer at the end of a partition whose shards do not answer.
An error would be as true there, but kafkajs rejoins its group on each, which would stall its healthy partitions. For librdkafka such a partition is left out, so that it keeps its last watermarks.

Measured with three nodes, six default Java consumers of all partitions and one producer, together on four cores of a busy machine. Each run had a new cluster and 10 s for each
load, and the two builds took turns. The wait is from the send to the consumer's poll.

| Load | Build | Wait p50, ms | Wait p99, ms | Cores of all nodes |
| --- | --- | --- | --- | --- |
| 3,000 a second, uneven keys, 16 partitions | Before | 10.2, 8.2, 9.9 | 26.4, 22.5, 24.9 | 2.18, 2.14, 2.19 |
| | After | 9.2, 10.2, 11.0 | 24.4, 26.7, 26.6 | 2.18, 2.18, 2.12 |
| 300 a second in one of 16 partitions | Before | 3.9, 5.1, 7.5 | 8.0, 10.9, 15.9 | 1.17, 1.39, 1.35 |
| | After | 3.5, 4.2, 6.1 | 6.8, 10.1, 12.8 | 1.05, 1.29, 1.30 |
| 3 a second, 16 partitions | Before | 10.0, 9.2, 9.1 | 18.0, 17.6, 16.3 | 0.11, 0.11, 0.11 |
| | After | 5.5, 5.9, 6.2 | 10.5, 9.6, 10.7 | 0.08, 0.09, 0.09 |
| 256 empty partitions | Before | | | 0.17, 0.18, 0.18 |
| | After | | | 0.18, 0.20, 0.19 |

The first load's runs overlap, so they show neither a gain nor a cost.

**A wrong step.** To make the lag exact, the end came to include pages that are queued and not yet encoded, by their counts. The new check that no end lies beyond the last change failed in 7 of 200
runs: a reader's first page may begin before its start. 0.5.0 had the same sum in the rarer path where a reader gives up its queue.

## Replicas

Reporting `min.insync.replicas=1` beside the one replica would have silenced the false alarm, and three constant replicas too, but neither shows a real loss of copies. Each metadata request already asked every node whether
the client writes there. That answer now also lists the node's replicas that are in sync, so the truth costs no further message.

## The new group protocol

Without ConsumerGroupHeartbeat among the versions, librdkafka 2.14 said nothing for a minute. Listed and refused with `UNSUPPORTED_VERSION`, it gives the program a fatal error. Java's
client names `group.protocol=classic`, and franz-go falls back to that by itself, which it does for no other code. That protocol [is now served](kafka-consumer-protocol.md).

## Every field

The names are those of Kafka 4.4's message definitions, and bold marks what was false. Beside an error, the other fields of its entry mean nothing, as on Kafka. Where an error's name misleads on purpose, `Refusals` says why.
`AnswerFieldsTest` fails unless this table has exactly the fields and versions that are offered.

| Request | Versions | Fields | Value |
| --- | --- | --- | --- |
| Produce | 3-9 | `responses.name`, `responses.partition_responses.index` | As in the request. |
| Produce | 3-9 | `responses.partition_responses.error_code` | The outcome. |
| Produce | 3-9 | `responses.partition_responses.base_offset` | The batch's first offset in a table that keeps the producer's partitions. In a hashed table a batch scatters and has none: -1 for Java's client, and far below zero for others, which count up from it. |
| Produce | 3-9 | `responses.partition_responses.log_append_time_ms` | -1, which says that the topic keeps the producer's timestamps. |
| Produce | 3-9 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| Produce | 5-9 | `responses.partition_responses.log_start_offset` | In a pinned table, the start as of at most 20 s ago, or -1 if its shard has not said it within 0.2 s of the first write. In a hashed table -1, like the offset. |
| Produce | 8-9 | `responses.partition_responses.record_errors.batch_index`, `responses.partition_responses.record_errors.batch_index_error_message` | No entries. A batch is refused whole, with the cause in `error_message`. |
| Produce | 8-9 | `responses.partition_responses.error_message` | The cause of an error. |
| Fetch | 4-18 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| Fetch | 7-18 | `error_code` | The outcome. |
| Fetch | 7-18 | `session_id` | That of the connection's session, or 0 if the client wants none. |
| Fetch | 4-12 | `responses.topic` | As in the request. |
| Fetch | 13-18 | `responses.topic_id` | The feed's identity and number; zero beside an error for a name. |
| Fetch | 4-18 | `responses.partitions.partition_index` | As in the request. |
| Fetch | 4-18 | `responses.partitions.error_code` | The outcome. |
| Fetch | 4-18 | `responses.partitions.high_watermark` | **Was -1 in most answers.** The end, as [described above](#the-end-of-a-partition). |
| Fetch | 4-18 | `responses.partitions.last_stable_offset` | The same as `high_watermark`: there are no transactions. |
| Fetch | 5-18 | `responses.partitions.log_start_offset` | **Was always -1.** The first offset from which nothing is trimmed, at most 10 s old. It is -1 until the shards have first answered. |
| Fetch | 12-18 | `responses.partitions.diverging_epoch.epoch`, `responses.partitions.diverging_epoch.end_offset`, `responses.partitions.snapshot_id.end_offset`, `responses.partitions.snapshot_id.epoch` | Absent. They are for followers. |
| Fetch | 12-18 | `responses.partitions.current_leader.leader_id`, `responses.partitions.current_leader.leader_epoch` | Absent, so a client that is refused asks for metadata. |
| Fetch | 4-18 | `responses.partitions.aborted_transactions.producer_id`, `responses.partitions.aborted_transactions.first_offset` | No entries: there are no transactions. |
| Fetch | 11-18 | `responses.partitions.preferred_read_replica` | -1: go on reading here. |
| Fetch | 4-18 | `responses.partitions.records` | The changes. Batches are Braid's own, so they name no producer, sequence or leader epoch. |
| Fetch | 16-18 | `node_endpoints.node_id`, `node_endpoints.host`, `node_endpoints.port`, `node_endpoints.rack` | Absent, so a client that is refused asks for metadata. |
| ListOffsets | 1-7 | `topics.name`, `topics.partitions.partition_index` | As in the request. |
| ListOffsets | 1-7 | `topics.partitions.error_code` | The outcome. |
| ListOffsets | 1-7 | `topics.partitions.timestamp` | That of the record found by time; otherwise -1, as on Kafka. |
| ListOffsets | 1-7 | `topics.partitions.offset` | The end after a commit on every shard, the first offset that will stay readable, or the first record at a time; -1 if no record is that late. Where a size limit has cut kept records off, the beginning is 0, whose fetch fails aloud. |
| ListOffsets | 2-7 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| ListOffsets | 4-7 | `topics.partitions.leader_epoch` | -1: Braid gives no leader epochs, since offsets are never taken back. |
| Metadata | 3-13 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| Metadata | 0-13 | `brokers.node_id`, `brokers.host`, `brokers.port` | **Was only the coordinators and the client's node.** Every node that serves Kafka clients now. |
| Metadata | 1-13 | `brokers.rack` | Null, as without `broker.rack`. Racks would steer assignors by replicas, though a client reads everything from one node. |
| Metadata | 2-13 | `cluster_id` | The cluster's id. |
| Metadata | 1-13 | `controller_id` | A serving node. Clients use it to send requests that any node takes. |
| Metadata | 0-13 | `topics.error_code`, `topics.partitions.error_code` | The outcome. |
| Metadata | 0-13 | `topics.name` | Those asked for, or all that the token may see. |
| Metadata | 10-13 | `topics.topic_id` | The feed's identity and number; zero beside an error for a name. |
| Metadata | 1-13 | `topics.is_internal` | False. Braid keeps nothing of its own in topics. |
| Metadata | 0-13 | `topics.partitions.partition_index` | Each stream of the feed's first layout. |
| Metadata | 0-13 | `topics.partitions.leader_id` | The node that serves this client. Beyond three nodes it need not be a replica. |
| Metadata | 7-13 | `topics.partitions.leader_epoch` | -1: none. |
| Metadata | 0-13 | `topics.partitions.replica_nodes`, `topics.partitions.isr_nodes` | **Was the leader alone, and none offline.** The nodes of the partition's weakest shard; those that say that their replica is trusted and in touch; those that are silent or cut off. |
| Metadata | 5-13 | `topics.partitions.offline_replicas` | **Was the leader alone, and none offline.** The nodes of the partition's weakest shard; those that say that their replica is trusted and in touch; those that are silent or cut off. |
| Metadata | 8-13 | `topics.topic_authorized_operations` | **Was "not asked for" even if asked for.** The token's rights. |
| Metadata | 8-10 | `cluster_authorized_operations` | **Was "not asked for" even if asked for.** The token's rights. |
| Metadata | 13 | `error_code` | The outcome. |
| OffsetCommit | 2-9 | `topics.name`, `topics.partitions.partition_index` | As in the request. |
| OffsetCommit | 2-9 | `topics.partitions.error_code` | The outcome. |
| OffsetCommit | 3-9 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| OffsetFetch | 3-9 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| OffsetFetch | 1-7 | `topics.name`, `topics.partitions.partition_index` | As in the request. |
| OffsetFetch | 1-7 | `topics.partitions.committed_offset` | Where the group resumes: its commit, or the start that the manual gives it; -1 if it has neither. |
| OffsetFetch | 5-7 | `topics.partitions.committed_leader_epoch` | -1: none. |
| OffsetFetch | 1-7 | `topics.partitions.metadata` | As committed. |
| OffsetFetch | 1-7 | `topics.partitions.error_code` | The outcome. |
| OffsetFetch | 2-7 | `error_code` | The outcome. |
| OffsetFetch | 8-9 | `groups.group_id`, `groups.topics.partitions.partition_index` | As in the request. |
| OffsetFetch | 8-9 | `groups.topics.name` | As in the request. |
| OffsetFetch | 8-9 | `groups.topics.partitions.committed_offset` | Where the group resumes: its commit, or the start that the manual gives it; -1 if it has neither. |
| OffsetFetch | 8-9 | `groups.topics.partitions.committed_leader_epoch` | -1: none. |
| OffsetFetch | 8-9 | `groups.topics.partitions.metadata` | As committed. |
| OffsetFetch | 8-9 | `groups.topics.partitions.error_code`, `groups.error_code` | The outcome. |
| FindCoordinator | 0-3 | `error_code` | The outcome. |
| FindCoordinator | 0-3 | `node_id`, `host`, `port` | The group's coordinator. |
| FindCoordinator | 1-3 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| FindCoordinator | 1-3 | `error_message` | The cause of an error. |
| JoinGroup | 0-7 | `error_code` | The outcome. |
| JoinGroup | 0-7 | `generation_id`, `protocol_name`, `leader`, `member_id`, `members.member_id`, `members.metadata` | The generation as the coordinator has it. Only its leader gets the members. |
| JoinGroup | 2-7 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| JoinGroup | 5-7 | `members.group_instance_id` | The generation as the coordinator has it. Only its leader gets the members. |
| JoinGroup | 7 | `protocol_type` | The generation as the coordinator has it. Only its leader gets the members. |
| Heartbeat | 0-4 | `error_code` | The outcome. |
| Heartbeat | 1-4 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| LeaveGroup | 0-4 | `error_code` | The outcome. |
| LeaveGroup | 1-4 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| LeaveGroup | 3-4 | `members.member_id`, `members.group_instance_id` | As in the request. |
| LeaveGroup | 3-4 | `members.error_code` | The outcome. |
| SyncGroup | 0-5 | `error_code` | The outcome. |
| SyncGroup | 0-5 | `assignment` | The leader's assignment for this member, and the generation's protocol. |
| SyncGroup | 1-5 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| SyncGroup | 5 | `protocol_type`, `protocol_name` | The leader's assignment for this member, and the generation's protocol. |
| DescribeGroups | 1-6 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| DescribeGroups | 0-6 | `groups.error_code` | The outcome. |
| DescribeGroups | 6 | `groups.error_message` | The cause of an error. |
| DescribeGroups | 0-6 | `groups.group_id` | As in the request. |
| DescribeGroups | 0-6 | `groups.group_state`, `groups.protocol_type`, `groups.protocol_data`, `groups.members.member_id`, `groups.members.client_id`, `groups.members.client_host`, `groups.members.member_metadata`, `groups.members.member_assignment` | The group as its coordinator has it. An unknown one is `Dead`. Only a stable one has a protocol and assignments, as on Kafka. |
| DescribeGroups | 4-6 | `groups.members.group_instance_id` | The group as its coordinator has it. An unknown one is `Dead`. Only a stable one has a protocol and assignments, as on Kafka. |
| DescribeGroups | 3-6 | `groups.authorized_operations` | **Was "not asked for".** Describe, read and delete, since only a group's users can describe it. Deleting a group from before the cluster had tokens needs an administrator all the same. |
| ListGroups | 1-5 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| ListGroups | 0-5 | `error_code` | The outcome. |
| ListGroups | 0-5 | `groups.group_id` | The Kafka groups that this node coordinates and the token may see. |
| ListGroups | 0-5 | `groups.protocol_type` | **Was always `consumer`.** That of the members. A group without members holds only consumers' offsets. |
| ListGroups | 4-5 | `groups.group_state` | **Was `Stable` during a rebalance.** The coordinator's phase. |
| ListGroups | 5 | `groups.group_type` | `consumer` while the members use that protocol. An empty group is `classic`, and takes either kind. |
| SaslHandshake | 0-1 | `error_code` | The outcome. |
| SaslHandshake | 0-1 | `mechanisms` | `PLAIN`. |
| ApiVersions | 0-3 | `error_code` | The outcome. |
| ApiVersions | 0-3 | `api_keys.api_key`, `api_keys.min_version`, `api_keys.max_version` | What is answered. Three more are listed and refused: Produce 0 to 2, as by Kafka 4, without which librdkafka does not compress; SaslHandshake 0, which clients look for; and ConsumerGroupHeartbeat. |
| ApiVersions | 1-3 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| ApiVersions | 3 | `supported_features.name`, `supported_features.min_version`, `supported_features.max_version`, `finalized_features_epoch`, `finalized_features.name`, `finalized_features.max_version_level`, `finalized_features.min_version_level`, `zk_migration_ready` | Absent: Braid has none of Kafka's feature levels. |
| CreateTopics | 2-7 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| CreateTopics | 2-7 | `topics.name` | As in the request. |
| CreateTopics | 2-7 | `topics.error_code` | The outcome. **A dry run passed for a token that may not create the topic.** |
| CreateTopics | 2-7 | `topics.error_message` | The cause of an error. |
| CreateTopics | 5-7 | `topics.num_partitions`, `topics.replication_factor` | **Was a factor of 1, and -1 for both in a dry run.** The topic's partitions, and the cluster's copies. |
| CreateTopics | 5-7 | `topics.configs.name`, `topics.configs.value`, `topics.configs.read_only`, `topics.configs.config_source`, `topics.configs.is_sensitive` | **Was empty.** As in DescribeConfigs. |
| CreateTopics | 5-7 | `topics.topic_config_error_code` | Absent: whoever may create a topic may see its settings. |
| CreateTopics | 7 | `topics.topic_id` | The feed's identity and number; zero in a dry run. |
| DeleteTopics | 1-6 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| DeleteTopics | 1-6 | `responses.name` | As in the request. |
| DeleteTopics | 6 | `responses.topic_id` | The feed's identity and number; zero in a dry run or beside an error for a name. |
| DeleteTopics | 1-6 | `responses.error_code` | The outcome. |
| DeleteTopics | 5-6 | `responses.error_message` | The cause of an error. |
| DeleteRecords | 0-2 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| DeleteRecords | 0-2 | `topics.name`, `topics.partitions.partition_index` | As in the request. |
| DeleteRecords | 0-2 | `topics.partitions.low_watermark` | Where the partition now begins. |
| DeleteRecords | 0-2 | `topics.partitions.error_code` | The outcome. |
| CreatePartitions | 0-3 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| CreatePartitions | 0-3 | `results.name` | As in the request. |
| CreatePartitions | 0-3 | `results.error_code` | The outcome. |
| CreatePartitions | 0-3 | `results.error_message` | The cause of an error. |
| ShareGroupHeartbeat | 1 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| ShareGroupHeartbeat | 1 | `error_code` | The outcome. |
| ShareGroupHeartbeat | 1 | `error_message` | The cause of an error. |
| ShareGroupHeartbeat | 1 | `member_id`, `member_epoch`, `heartbeat_interval_ms`, `assignment.topic_partitions.topic_id`, `assignment.topic_partitions.partitions` | Unset. The error is always `UNSUPPORTED_VERSION`, as from a Kafka that has share groups turned off. |
| InitProducerId | 0-4 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| InitProducerId | 0-4 | `error_code` | The outcome. |
| InitProducerId | 0-4 | `producer_id`, `producer_epoch` | A new id, with epoch 0. |
| DescribeAcls | 1-3 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| DescribeAcls | 1-3 | `error_code` | The outcome. |
| DescribeAcls | 1-3 | `error_message` | The cause of an error. |
| DescribeAcls | 1-3 | `resources.resource_type`, `resources.resource_name`, `resources.pattern_type`, `resources.acls.principal`, `resources.acls.host`, `resources.acls.operation`, `resources.acls.permission_type` | No entries. The error is always `SECURITY_DISABLED`: Braid has no ACLs. |
| DescribeConfigs | 1-4 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| DescribeConfigs | 1-4 | `results.error_code` | The outcome. |
| DescribeConfigs | 1-4 | `results.error_message` | The cause of an error. |
| DescribeConfigs | 1-4 | `results.resource_type`, `results.resource_name` | As in the request. |
| DescribeConfigs | 1-4 | `results.configs.name`, `results.configs.value` | What Braid does, in Kafka's words. **`min.insync.replicas` was 2 on one node too**, and is a majority of the copies. **`retention.bytes` was -1 under a size limit**, and is left out there. `max.message.bytes` is Kafka's default, and some larger batches pass too. A broker has none of Kafka's settings. |
| DescribeConfigs | 1-4 | `results.configs.read_only`, `results.configs.config_source`, `results.configs.is_sensitive` | A topic's can be altered, and are its own only where a client gave them. A broker's are read-only. None is secret. |
| DescribeConfigs | 1-4 | `results.configs.synonyms.name`, `results.configs.synonyms.value`, `results.configs.synonyms.source` | No entries: no other setting gives the value. |
| DescribeConfigs | 3-4 | `results.configs.config_type` | **Was "unknown".** Kafka's type for the setting. |
| DescribeConfigs | 3-4 | `results.configs.documentation` | Null: none. |
| AlterConfigs | 0-2 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| AlterConfigs | 0-2 | `responses.error_code` | The outcome. |
| AlterConfigs | 0-2 | `responses.error_message` | The cause of an error. |
| AlterConfigs | 0-2 | `responses.resource_type`, `responses.resource_name` | As in the request. |
| IncrementalAlterConfigs | 0-1 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| IncrementalAlterConfigs | 0-1 | `responses.error_code` | The outcome. |
| IncrementalAlterConfigs | 0-1 | `responses.error_message` | The cause of an error. |
| IncrementalAlterConfigs | 0-1 | `responses.resource_type`, `responses.resource_name` | As in the request. |
| SaslAuthenticate | 0-2 | `error_code` | The outcome. |
| SaslAuthenticate | 0-2 | `error_message` | The cause of an error. |
| SaslAuthenticate | 0-2 | `auth_bytes` | Empty, as PLAIN has no reply. |
| SaslAuthenticate | 1-2 | `session_lifetime_ms` | 0: a session does not expire. A revocation closes the connection. |
| DeleteGroups | 0-2 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| DeleteGroups | 0-2 | `results.group_id` | As in the request. |
| DeleteGroups | 0-2 | `results.error_code` | The outcome. |
| OffsetDelete | 0 | `error_code`, `topics.partitions.error_code` | The outcome. |
| OffsetDelete | 0 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| OffsetDelete | 0 | `topics.name`, `topics.partitions.partition_index` | As in the request. |
| DescribeCluster | 0-2 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| DescribeCluster | 0-2 | `error_code` | The outcome. |
| DescribeCluster | 0-2 | `error_message` | The cause of an error. |
| DescribeCluster | 1-2 | `endpoint_type` | Brokers'. |
| DescribeCluster | 0-2 | `cluster_id`, `controller_id`, `brokers.broker_id`, `brokers.host`, `brokers.port`, `brokers.rack`, `cluster_authorized_operations` | As in Metadata. |
| DescribeCluster | 2 | `brokers.is_fenced` | False: only serving nodes are listed. |
| ConsumerGroupHeartbeat | 0-1 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| ConsumerGroupHeartbeat | 0-1 | `error_code` | The outcome. |
| ConsumerGroupHeartbeat | 0-1 | `error_message` | The cause of an error. |
| ConsumerGroupHeartbeat | 0-1 | `member_id`, `member_epoch`, `assignment.topic_partitions.topic_id`, `assignment.topic_partitions.partitions` | The member's lease, once that is stored. |
| ConsumerGroupHeartbeat | 0-1 | `heartbeat_interval_ms` | 1,000, or 200 while the member is not at its target. |
| ConsumerGroupDescribe | 0-1 | `throttle_time_ms` | 0. Braid has no quotas; a busy node answers later instead. |
| ConsumerGroupDescribe | 0-1 | `groups.error_code` | The outcome. |
| ConsumerGroupDescribe | 0-1 | `groups.error_message` | The cause of an error. |
| ConsumerGroupDescribe | 0-1 | `groups.group_id`, `groups.group_state`, `groups.assignor_name`, `groups.members.member_id`, `groups.members.instance_id`, `groups.members.rack_id`, `groups.members.member_epoch`, `groups.members.client_id`, `groups.members.client_host`, `groups.members.subscribed_topic_names`, `groups.members.subscribed_topic_regex`, `groups.members.assignment.topic_partitions.topic_id`, `groups.members.assignment.topic_partitions.topic_name`, `groups.members.assignment.topic_partitions.partitions`, `groups.members.target_assignment.topic_partitions.topic_id`, `groups.members.target_assignment.topic_partitions.topic_name`, `groups.members.target_assignment.topic_partitions.partitions` | The group as its coordinator has it. |
| ConsumerGroupDescribe | 0-1 | `groups.group_epoch`, `groups.assignment_epoch` | The highest epoch given out. Targets are never behind it. A member's own epoch rises only when its partitions change. |
| ConsumerGroupDescribe | 1 | `groups.members.member_type` | The group as its coordinator has it. |
| ConsumerGroupDescribe | 0-1 | `groups.authorized_operations` | As in DescribeGroups. |
