# A node added after the backup returned with its lost replicas

**Found by** a tester. A cluster grew after its backup and was restored. The added nodes then started on their folders, joined, and were given the same shards again.
Restored nodes died with "An entry does not follow the log's last", or shards hung.

**Cause.** A replica counts as left out only by its era, which a restore keeps. So two logs had different entries under the same terms and indexes.

**Fix.** `LostReplicas` names the replicas of a node that the catalog lacks, if the last restore concerns their shards and their logs have no note of it. They are set aside as soon
as the node's copy says so, and are never dropped. The node refreshes its copy and stops with `CONFLICT` before it asks to join, so every start ends alike. The guard is off after
a later forced recovery of the catalog, which can forget a sound node.

**Open.** A node that runs before the restore is recorded becomes a member, or gives the cluster its catalog, and nothing stops it. Closing that takes a new era for each restored shard,
which was not tried for lack of time. `EarlyNewerFolderTest` is expected to fail.

**Tests.** `AddedNodeTest`.
