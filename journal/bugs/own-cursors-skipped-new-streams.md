# After a resize and a drop of its group, a copy with its own cursors skipped changes

**Found by** an independent test of the library, with no fault.

**How it showed.** A copy that starts at `latest` was stopped. The feed grew from 2 streams to 4, and the group was dropped. The copy then got 98 of 200 changes.

**Cause.** The old streams resumed from their saved cursors, before the resize. The new ones had none, and began at the new group's start, after it.

**Fix.** A worker refuses a saved cursor with `CONFLICT` if its stream has a hand-off before the group's start that adds streams. The message says how to go on.
Starting the new streams at the hand-off would be kinder, but another worker may hold them, and cannot know of this cursor.

**Cost.** The copy stops until its group is made anew at `earliest`, even if the new streams have cursors.

**Test.** `OwnCursorsTest`.

**What is left.** If all old streams had passed the resize and a new one had saved no cursor yet, that one begins at the group's start, as any stream without a cursor does.
