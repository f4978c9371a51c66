# A start by time passed over what a leader with a slow clock had saved

**Found by** reading, and [shown in the simulation](../shard-dates.md). It was listed as a limit.

**How it showed.** With one leader five minutes behind, its changes got the time of the shard's last stamp. A start at the true time of a change then passed over it, without an error.

**Cause.** A leader checked its clock only against being ahead.

**Fix.** `ClockLag`: a leader that is over a second behind the median of what its neighbours believe takes their time. It compares when its clock falls, when a clock that it reads at its start is ahead, and every ten minutes for drift.
Two objections had kept this from being built. Two fast clocks add nothing, since nodes believe no leap that a living neighbour has not made. And a borrowed time makes no shift after shift, since it is void once the stamps' lead changes.

To move every start back by the greatest skew seen was not built. It would give too much for ever after, and the change would keep its wrong time.

The first form had two holes. An independent test set a clock back before its node first led, which went unseen; `ClockJudge` now reports that. And a node kept a borrowed time while it did not lead, and took one from other replica sets while its neighbours were down. That time now lapses, and comes only from neighbours.

**Cost.** After a leader's clock has gone back, writes wait for one comparison: a round trip, or 1 s if a neighbour has just fallen silent. It compares each second while it is behind.

**Left.** Most clocks being slow, which looks like one that is fast, and a lag of under a second.

**Tests.** `ShardDatesTest.aStartByTimeGivesWhatALeaderWithASlowClockHasSavedSince` was expected to fail, and passes. Three tests of `OneWrongClockTest` need a leader whose stamps are behind, and now put it 0.95 s behind instead of five minutes. `KafkaStartsTest` set back only the one clock of a shard that was still running, and now sets all three.
