# Changes came at a time that `complete_through` had covered

**Found by** an independent test of HTTP pages under load, with no fault.

**How it showed.** In 747 pages, 1,081 changes had the very time that an earlier page had called complete.

**Cause.** The page printed the millisecond of its last complete stamp. Later stamps can have the same millisecond.

**Fix.** It prints the last whole millisecond.

**Cost.** The time is mostly 1 ms earlier, and so can be before that of the page's last change.

**Test.** `OneWrongClockTest.noChangeComesAtATimeThatAPageHasCalledComplete`.
