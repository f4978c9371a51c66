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

**What is left.** Nodes that are cut off from all others during the command serve their own shards until they are back. They cannot be told,
[like a majority that is cut off](cut-off-majority-during-a-recovery.md).

**Cost.** One message to each node for each command, and a wait for one that falls silent just then.

**Test.** `LostReadersTest.aReaderOfLostChangesGetsNoNewerOnes`.
