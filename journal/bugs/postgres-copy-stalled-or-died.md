# The example PostgresCopy stalled behind a paused worker, and died of a long key

**Found by.** A tester.

**How it showed.** A copy was paused while it sent a batch, and its successor applied nothing in 60 s. A key of 4,000 bytes ended every
copy at each start.

**Cause.** A session that stops in the middle of a batch is not idle, so it kept its lock on the cursor's row. The table's primary key
had the whole key in a B-tree.

**Fix.** A successor that has waited 3 s for the row ends the session of the earlier holder, whose transaction rolls back. The unique
index has the key's hash, and a table of the earlier form is converted at the start.

**Cost.** The copies must share a database role, or have the right to end each other's sessions.

**Test.** `ExamplesTest`: `aSessionThatFrozeWithTheCursorsRowDoesNotKeepItsSuccessorOut`,
`theLongestKeyIsCopiedAlsoIntoATableThatHasAPrimaryKey`.
