# Logs are compared before they are matched

**Problem.** A history that begins from older disks uses terms and indexes again. [Names and marks](drawn-histories.md) kept folders apart only if the operator gave them rightly.
In eight simulated runs a newer folder joined: named as a backup, before an announcement, or after an unnamed rollback. Seven broke an invariant, five of them on a sound node. In the eighth nobody noticed.

**Chosen.** Each term already has a random id. Raft now checks it in three places (`Ancestry`), and uses no name or clock.

| Where | Rule | Without it |
| --- | --- | --- |
| An inquiry names the asker's last commit. | A replica that has committed something else there does not answer. | The foreign commit index would bar every rightful candidate. |
| A vote names the voter's last commit. | It is void if the candidate lacks that. | A foreign log with higher terms would win. |
| A replica's first leader, and its next if a peer restarted while it had none | It takes and acknowledges nothing until the leader has checked its last commit and its later terms. If they are foreign, its node stops. | Equal terms and indexes would splice two logs. |

| Option that lost (none was built) | Why |
| --- | --- |
| A cold election leaps to a random term | An era has 2^28 terms, so the leaps either collide or run out. An unnamed rollback would need one at every power cut. |
| A restore begins an era | It misses unnamed rollbacks, and brings in the consents of a forced recovery. |
| Compare a latecomer with the restore's record | There is none before an announcement. |
| Put the id in every append | It costs the hot path, and cannot see behind the follower's checkpoint. |

**Cost.** Up to two more round trips before a returning replica gets entries. Terms of 0.3.0 have no ids, and a trim forgets all but the last 4,096, so there only terms, indexes and stamps are compared.

**Tests.** `OtherHistoryTest`: the three that follow `andThatOfANodeWhichRanOnAnotherAtTheAnnouncement`. No test removes one of the three rules alone. What is left is in [lookalikes](lookalikes.md).
