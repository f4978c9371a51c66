# After all clocks had been ahead, every later change was misdated

**Found by** a review for a lone node, and by a tester for the survivor of a forced recovery. **Partly open.**

**How it showed.** A lone node ran a day ahead and was set right. New changes were dated a day ahead, and starts by time gave too much or an error.

**Cause.** A change's time was its stamp's, and stamps never fall. [Witnesses](one-clock-misdated-every-later-change.md) do not help where every clock is wrong.

**Fix.** A leader whose stamps are 10 s ahead of its clock tells the catalog's leader, which reads all clocks. If stamps are ahead of each, it records by how much
they lead from then on (`Dates`). Readers get that with each page, and writers with each answer.
No node can tell whether the clocks were ahead or are now behind. So a start at a time that they have shown twice takes the first showing, unless
[all that this would add](overshoot-hid-rightly-dated-changes.md) lies in what is now the future. That keeps a node which boots once with an old clock from hiding changes.

**Cost.** A byte in each page and answer, a record in the catalog, and up to a second for the first writes, also if only the leader's clock is behind.
While all clocks are behind, new changes get their time, and a start within the span since they went back leaves out what was first saved under those times.
Once the clocks pass the time that they had wrongly shown, a start between the two gives too much again.

Moves, recoveries and errors were still dated by their stamps at first. They now go through `Dates` too, and their answers carry the time.

**Left.** A node whose catalog is behind dates by the old lead until it hears.
A catalog that loses a shift misdates the changes after it, until it records the next.

**Test.** `WrongClocksTest`. The simulation's checks of times now allow for the shifts that its nodes have recorded.
A review saw `movesRecoveriesAndErrorsAreDatedRightlyOnceTheClocksAre` fail with a stamp's time for the move, the restore, the recovery and the error, each by itself.
