# Clocks that were set right one after another misdated changes for five seconds more

**Found by** a tester.

**How it showed.** All clocks were a day ahead, and were set right 0.3 s apart, last on a node that led no shard. About 800 changes of the next 4.6 s were dated a day ahead, and a few were read with two times. None was lost or skipped.

**Cause.** Only leaders ask for a shift, and one that is turned down asks again after 5 s. Writes do not wait for that second question.

**Fix.** None: this is **open**, and no fix was tried. Any node that sees its clock go back could ask.

**Test.** `WrongClocksTest.aChangeIsRightlyDatedSoonAfterTheClocksWereSetBackInTurn`, which is expected to fail.
