# `group seek` took a cursor of a lost history

**Found by.** A tester.

**How it showed.** After a restore, a seek to a later cursor of the whole feed succeeded, and the group read on with no error.

**Cause.** Such a cursor becomes one for each stream, or Kafka offsets, which cannot keep its epoch. Nobody checked it first.

**Fix.** A seek carries the cursors as they were given. The coordinator checks each as a read would, and refuses with `CURSOR_UNSAFE`.

**Cost.** A seek to a cursor needs the catalog and the leaders of the cursor's shards.

**Test.** `RestoredGroupsTest.aSeekTakesNoCursorOfTheLostHistory`.
