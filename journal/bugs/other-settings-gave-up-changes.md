# Changing a source's settings gave up the changes in between

**Found by** an independent test. It was a known issue.

**Cause.** The only way was to drop the source and add it again, which replaces the slot.

**Fix.** `source add --replace` runs the checks of an add, and gives the record a new revision with the same identity and beginning. A known table that is still in its place, and that only the patterns leave out, gets a last `suspend` and keeps its rows. Before, a table that a survey did not find was always swept.

**Cost.** It needs cluster version 9. A table without a root that is attached to an excluded one now keeps its rows too.

**Test.** `SourceOwnershipTest.otherSettingsLoseNoChangeAndLeaveTheRowsOfAnExcludedTable`.

An independent test then gave the URL of another server, and the old one kept an unread slot for ever. That is now refused while the old server answers: `SourceCheckTest.otherSettingsLeaveNoSlotBehindOnAServerThatAnswers`.
