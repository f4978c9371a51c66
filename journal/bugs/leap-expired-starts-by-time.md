# After a leap of all clocks, starts by time failed for as long as the leap

**Found by** a tester.

**How it showed.** All clocks were a year ahead for two seconds, then a minute behind, then right. Once retention had passed that, every start by time got `CURSOR_EXPIRED`, and every Kafka search
`TOPIC_AUTHORIZATION_FAILED`. Clocks that were 15 s fast before the leap did the same.

**Cause.** A shift knew only the first change that was dated after the time that the clocks went back to. With one such change, every time up to the leap's was looked for before the shift.

**Fix.** A shift also records where the changes before it end. A time after that, and not in the future, is looked for after the shift. All that this passes over is dated before the start.
The two errors now say that the clocks went back, and from when.

**Cost.** A shift has one more field, and asks each shard one more question, beside the first. A shift without the field decodes, and behaves as before.
Take clocks that are behind now, and have come again to a time between the last change before the shift and the shift. A start at that time goes by the times that changes show, and so leaves out those that these clocks have dated earlier.
Nodes see the same there as after a leap.

**Left.** Two cases are **open**, and both fail aloud:

- A change was saved during the leap, and the clocks then went back to before an earlier one. Starts by time fail as before.
  A later tester found that a change saved while the shift is being recorded does the same. A shard names it as its newest, so the leap does not seem idle
  (`WrongClocksTest.aStartByTimeWorksThoughAChangeWasSavedWhileTheShiftWasRecorded`). One that is saved a moment sooner has the leap's time, so that no better question to the shards would end this.
- The tester's second find: a Kafka search for a time over 10 s ahead is refused once retention has passed the leap.

In both, nodes see the same as if the clocks had been right at the leap's time and were behind now. Then rightly dated changes since the start have expired, and any answer but an error would skip them silently.
To tell more, a shift would have to list the times that each table's changes have, and every page carries the shifts.
The known issues are `WrongClocksTest.aStartByTimeWorksThoughChangesWereSavedInALeapBeforeAnOvershoot` and `aKafkaSearchForAFutureTimeFindsNoneOnceALeapHasExpired`.

**Test.** `WrongClocksTest.aStartByTimeWorksOnceRetentionHasPassedALeapAndAnOvershoot`. Against skips: `butNotIfAnExpiredChangeFromBeforeTheLeapHasALaterTime`,
`aStartAfterTheLastChangeSkipsNoneThatClocksWhichWereBehindHaveMisdatedSince` and `DatesTest`.
