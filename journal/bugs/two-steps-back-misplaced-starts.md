# After the clocks went back in two steps, a start by time gave too much

**Found by** a tester.

**How it showed.** A lone node's clock was two hours ahead, then one, then right. A start at a later change's own time gave all since the clock was first wrong.

**Cause.** `Dates.firstStampAt` stopped at the first shift that had not taken the clocks below the time. A later one that had was never looked at.

**Fix.** Later shifts count too, but only while the clocks are still below where those went back from. A step back that has been undone must not hide the first showing.

**Cost.** None measured. The costs of [a single step](all-clocks-misdated-later-changes.md) hold for each.

**Test.** `WrongClocksTest.aStartByTimeFollowsClocksThatGoBackInTwoSteps` and `aSecondStepBackThatWasUndoneHidesNothingFromBeforeTheFirst`.
