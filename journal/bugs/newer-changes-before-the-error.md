# A reader of lost changes got newer ones before `CURSOR_UNSAFE`

**Found by.** The simulation, after which the promise had been narrowed.

**How it showed.** A stream had read changes of a shard, and then gave that shard away. The shard was recovered by force without those changes. A change that was
written to another shard after the command had returned still reached the reader, and only then the error.

**Cause.** Such a stream no longer touches the recovered shard, so only the catalog can stop it. The command returned once the survivor had the record, which
other nodes got whenever the catalog's tree brought it.

**Fix.** The node that carries out the command sends the record to every node that answered its survey, and waits for them (`Herald`). A node that hears of a
recovery ends all subscriptions, so each reader's cursor is checked again. The catalog stays off the data path.

The checker now counts every write, of any shard, that was sent after a shard in which the reader differs had been recovered. Before that command nothing is lost: the
missing nodes may yet return.

A node that was cut off during the command could be back in its shards before it had the record. Each shard's log has a note of all recoveries, ahead of any later
write. A replica now serves no merger that knows of fewer than that note, or than its own node.

**What is left has no fix.** A shard's majority that is cut off during the command goes on serving. In one run the other nodes are only down, and it must serve, since
shards do without the catalog. In another they have recovered a shard that the reader once read, and it must not. Its nodes and its reader get the same messages in both.
Only a lease from the catalog would stop it, and then a catalog that is down would stop every stream.

**Cost.** One message to each node for each command, and a wait for one that falls silent just then. A node's streams wait until it has the record.

**Tests.** `LostReadersTest`, and for the rest its `aReaderOfALostChangeGetsNothingNewerFromAReplicaSetThatIsStillCutOff`. That test had been deleted once the command refused while the operator reaches a silent node. It still fails if the operator does not (JN3).
