# After a resize and a drop of its group, a copy with its own cursors skipped changes

**Found by** an independent test of the library, with no fault.

**How it showed.** A copy that starts at `latest` was stopped. The feed grew from 2 streams to 4, and the group was dropped. The copy then got 98 of 200 changes.

**Cause.** The old streams resumed from their saved cursors, before the resize. The new ones had none, and began at the new group's start, after it.

**Fix.** A worker refuses a saved cursor with `CONFLICT` if its stream has a hand-off before the group's start that adds streams. The message says how to go on.
Starting the new streams at the hand-off would be kinder, but another worker may hold them, and cannot know of this cursor.

**Cost.** The copy stops until its group is made anew at `earliest`, even if the new streams have cursors.

**Test.** `OwnCursorsTest`.

**What is left.** If all old streams had passed the resize and a new one had saved no cursor yet, that one begins at the group's start, as any stream without a cursor does.

## The first fix took revived streams for new ones

An independent test of clients resized a stopped copy's feed from 4 streams to 2 and back. The copy was refused, and the advice to delete the upper streams' cursors repeated 101 of 200 changes.

Now only growth past the number of streams at the saved cursor counts, and the advice deletes only cursors that were first saved after the group's start. The test is `OwnCursorsTest.orHasOnlyGrownBack`.
A copy that was stopped between the two resizes is still refused, since it may never have had the upper streams.

[One rule](../ambiguous-starts.md#a-copy-with-its-own-cursors-under-a-later-group) has since replaced this check.
