# After the clocks were corrected too far, a start by time skipped rightly dated changes

**Found by** a tester.

**How it showed.** All clocks were a day ahead, then an hour behind, then right. A start just before twenty earlier changes gave none of them. After any episode, lag was a day
too old, and a start a minute from now gave all since the episode.

**Cause.** While the clocks were below where they had gone back from, every time since was looked for after the shift, whatever that passed over. Lag subtracted stamps, which lead the clocks by different amounts.

**Fix.** A shift records the first time, of those that the clocks must show again, at which a change was saved. A start passes over the earlier stamps only until the clocks get there.
So all that it passes over is dated before the start, or in the future. Lag, the time until expiry and the preview of a retention subtract dates.

**Cost.** A shift asks each shard for its first such change. If the clocks were corrected too far, or were ahead for longer than they were ahead by, starts give too much until they pass the time that they had shown.

**A start in the future** still gave too much, and no answer to it is surely right. Take clocks that are right, a day ahead and right again, and clocks that are a day behind, right and behind again. Nodes see the same in both.
A start a minute after what they now show must give nothing in the first. In the second it is almost a day ago, and must give all since. So it is now refused with `CONFLICT`, and the
message has all three times. One witness is believed: a reader whose own clock has passed the time that the nodes' went back from gets all since, as before.
That costs an HTTP reader, or one on a node's machine, its start by a time that the clocks have lost, for as long as they are behind.

Kafka's search asks for the first record with such a timestamp, and so need not guess. But in a partition that had none it waited for one, and failed. It now reads until the present, and finds none.
That costs each search one more question to the partition's shards.

**Test.** `WrongClocksTest.clocksThatWereCorrectedTooFarHideNothingThatIsRightlyDated` and `lagIsTheAgeOfTheOldestChangeWhateverTheClocksDidSince`. `aStartInTheFutureIsRefusedIfTheClocksHaveShownItsTime` and `aKafkaSearchForATimeThatTheClocksHaveShownAndNoRecordHasFindsNone`.
A review saw two cases of the second fail with an age from stamps.
