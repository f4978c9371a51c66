# The doctor called an expired group merely behind

**Found by** an independent test on real processes.

**How it showed.** The retention was lowered and raised again. The group got `CURSOR_EXPIRED`, while the doctor and the metrics gave it a day.

**Cause.** Counts were kept from round to round unless the present retention could have passed them.

**Fix.** Leaders report how far they have trimmed, and a count below that is asked again.

**Cost.** One field, from cluster version 9.

**Test.** `DoctorTest.aGroupIsExpiredThoughTheRetentionThatTrimmedItsChangesHasBeenRaisedAgain`.
