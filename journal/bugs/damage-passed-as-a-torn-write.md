# On an only copy, damage to the journal's end passed as a torn write

**Found by** a tester (the bad sector) and a review (the rest).

**How it showed.** One node was stopped, and the first sector of its newest journal file was overwritten. It started without a
word, and lacked 5,898 of 14,000 acknowledged writes. So it did with that file truncated or deleted, with damage to the last 0.25 s
of writes, and with any damage once the `catalog` file was lost too.

**Cause.** The only proof of a commit was a later record in the same journal. Damage that took the later records took the proof.
No mark inside the journal can do better, since a journal without its end is a state that it once had.

**Fix.** While a node has a shard's only voter, each commit of the journal also saves its end in the file `journal.end`, after the
records and before anything is acknowledged. A journal that ends before that mark stops the start. The mark needs no catalog, and stays
until the joining of a second voter is committed. The old search remains for a node without a mark. The empty entries that
followed each last write are gone.

**Cost.** On such a node a write waits for two syncs instead of one. Nodes whose shards all have other voters pay nothing.
There is one new file, which earlier releases ignore.

**Left.** Losing the mark *and* the journal's end is still unseen, and looks the same as putting back an older folder.

**Test.** `SoleCopyTest`: six new cases, beside the power cuts that must never stop a start.
