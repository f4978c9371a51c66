# When an only voter believes its log

**Problem.** A returning replica asks the members of its log whether that log is current. A log with one voter names nobody. Every log of a cluster that
grew from one node begins so, and so does a survivor's after a forced recovery. Damage cuts a journal back to an earlier state, so
[one flipped bit](bugs/cut-log-led-alone.md) made a node lead alone beside the real cluster.

**Chosen.** The proof is outside the journal. `journal.end` was deleted once the node had no only copy. It now stays at the commit in which that ceased.

| The mark | The journal | The start |
| --- | --- | --- |
| Of an only copy | Reaches it | Goes on. |
| Of an only copy | Ends before it | Is refused. |
| Of shared copies | Reaches it | Goes on. A log with one voter is then new: a founding or an operator's recovery. |
| Of shared copies | Ends before it | Makes each replica with one voter blank, and saves that. A blank only voter wins no election, and follows nobody before it has heard of a log with other voters. |
| Missing or damaged | Has an only voter | Is refused. The mark is saved before any header, so it has been lost. |

A whole folder from before the growth agrees with itself, so only other nodes can show it. An only voter therefore waits for the check of the founders, which
already kept clients away, and which brings a newer catalog. If that shows that the shard has grown, the replica is blank. Otherwise it asks the nodes that the catalog names, for up to 1 s.

| Option that lost | Why |
| --- | --- |
| Only compare the log with the catalog's copy | After a forced recovery, and after a move has changed its target, the catalog names nodes that do not vote yet. A survivor would wait for dead nodes at each restart. The copy can also be lost. |
| Distrust the members whenever the journal shows damage | A truncated or missing last file shows none, and a torn write shows some. |
| Treat a cut journal as an empty one | It throws away logs that a forced recovery may need. |
| Save the mark at each commit on every node | Two syncs for each write, in all clusters. |
| An only voter waits for its learners | One stopped newcomer would stop a cluster that has all its data. |

**Since replaced in part** by [a rule that waits](old-disks.md).

**What nothing can show.** A whole folder from a time with one voter, on a node that lists only itself as founder or was a survivor then, and that reaches nobody.
It is the same, byte for byte, as a node that may rightly go on alone.
