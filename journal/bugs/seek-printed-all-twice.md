# `braid group seek` printed the row `all` twice

**Found by** a tester.

**How it showed.** For a group that reads the whole feed, the table of lags had two equal rows named `all`.

**Cause.** Such a group's only checkpoint is labelled `all`, and so is the row of totals.

**Fix.** The totals are left out for such a group.

**Cost.** None.

**Test.** `GroupCommandTest.aSeekOfAGroupOfTheWholeFeedPrintsOneRow`.
