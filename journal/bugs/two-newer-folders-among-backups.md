# Two newer folders that were named beside one backup brought back what it gave up (partly open)

**Found by** a review of the proof that no fix exists.

**How it showed.** The operator restored one node of a shard and named all three. The other two won the election, and all their changes were back.

**Cause.** [The rule for one newer folder](newer-folder-among-backups.md) needs commits that both others lack.

**Fix.** A backup of stopped nodes is followed by a cold start, which takes the vote of every present voter, in a new term. A copied replica's answer now says where its last cold start lies.
A named folder that is a present voter for two such copies, and has neither that entry nor any term beyond its own log, is not of their moment. Its node stops with `CONFLICT` before it votes (`TermInquiry`), and the others cannot elect without it.
One such copy is enough beside an empty folder. The operator restores again, or names the stopped folder with `--keep-newer`.

**Cost.** A field in an answer. A sound backup needs `--keep-newer` if one of its disks was old, or voted in the last cold start while it was stuck and has saved nothing since.

**Tests.** Seven cases of `UnevenBackupsTest` fail without the rule, and one of them without the cold start from a checkpoint.
On three real nodes the older folder stopped (2 runs; in one a newer folder stopped too, by the earlier rule), and `--keep-newer` kept everything.
Four sound restores stopped no node (1 run each): of a stopped cluster, with a node that was dead through a restart, right after a start, and after stops in turn.

**Left.** Beside a snapshot of running nodes there is no cold start, and the folders are [a later backup with one replica behind](../lookalikes.md). `LookalikesTest` shows that, and is expected to fail.
Nor is it noticed if the newer two record the third as absent, as when it was the first of nodes that were stopped in turn. They then elect without it, as they must if it never starts.

`LookalikesTest.norBesideTheBackupOfANodeThatTheyRecordAsAbsent` shows that, and is expected to fail.
