# Tests that were changed along with the fixes of 0.5.0

A review by someone who wrote none of the changes judged each from its diff, and ran nothing.

| Test | Why it changed | As strict? |
| --- | --- | --- |
| `CostsTest`, idle partitions | It failed once receipts were shorter: journal segments follow the size of checkpoints. | Not at its tiny sizes. There 0.4.0 added 18 and then 30 files, and now 6 and then 51 are added, and the journal is held to 240 bytes a partition. A second test, at the real sizes, counts all files and allows no new one. |
| `HistoryRateTest`, a wait with another cause | It demanded that the rate stay at its floor, which was the bug. | It demands that the rate leave the floor, and a new case that it still gives way. |
| `UpgradeTest`, `EventfulUpgradeTest`, `PutAndTailTest` | `tail` stops where a stream gains partitions, so they give `--pass-hand-offs`. | Yes |
| The simulation's checks of times, and `WrongClocksTest` | Stamps can lead the clocks. | The same until a run records a shift. Then a time may follow any shifts that a node has known. |
| `DirectoryTest` | Stored pieces are read whole, so it reads through the step that cuts them. That step now goes by the directory. | Yes, on its first input and with its first assertions |
| `KafkaProducersTest`, an unanswered batch | Its seven batches named two connections, since the old input failed. | Yes, now. The review found that it was not, so the intake was mended and both inputs run. |
| `ManagementTest` | A new group's revision starts at the shard's stamp. | Nearly. It should assert a revision above 0. |
| `TopicsTest` | One fast clock no longer reaches a stamp, so all of a shard's are set. | Cannot tell. Nothing asserts that the stamps differ. |
| `FencesTest` | It waits for a saved copy of the catalog before a restart. | In its assertions. It would hide a node that saves late. |
| `MoveStampTest`, `UnevenTrimsTest`, `MovesTest`, `LostHistoryTest` | One fast clock no longer reaches a stamp. | Yes |
| `EarliestTest`, `PruningTest` | Wall clocks no longer age history. | Yes |
| `NodesTest` | After a recovery of the catalog, a new table waits for every shard. | Yes |
| `ReturningReplicaTest`, `AbsentVoterTest` | A replaced process's messages are dropped. | Yes, and for one helper probably |
| `LoaderTest` | It failed once `close()` reported failed writes. It aborts, as the command does. | Yes |
| HTTP's `WritingTest` | A long pause sends clients away, so it waits for `/ready` afterwards. | Yes |
| The audit's clock fault and uneven history | The fault took a misdated change as its proof. | Yes, on a narrower input |
| Kafka's `RecoveryTest`, an offset among lost changes | Its recovery includes the catalog, so the jump now has a random part. It takes the jump from the end offset. | Not reviewed. It demands era 1, a multiple of 10<sup>7</sup>, and every offset as before. |

Not reviewed: `NativeSecurityTest`, `OwnersTest`, `JournalTest`, Raft's test `Cluster`, and the offsets of a remade feed in Kafka's `ResumingTest` and `GroupsTest`.
