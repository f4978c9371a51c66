# tail exited 0 with changes missing

**Found by.** A tester.

**How it showed.** `tail --stream` ended at a retirement that a later resize had undone, and the streams gave 496 of 600 changes. The
HTTP page said the same of `retired`. After a crash, `tail --group --join --until-now` printed nothing while the dead worker held the
only stream.

**Cause.** `tail` stopped at the first retirement in history. A worker until now was finished once its own streams were read, also if
it had none.

**Fix.** At a retirement `tail` reads to the present, and ends only if no hand-off follows. The coordinator says that more is to come
while a stream is with a member that has not been heard since this one joined. That also holds for the library and for HTTP workers.

**Cost.** A worker until now may finish up to 5 s later beside live workers, and waits for a dead one's session to end.

**Test.** `PutAndTailTest.theStreamsAddUpToTheFeedAfterSomeWereRetiredAndRevived`,
`EndingTest.aWorkerUntilNowWaitsForTheStreamsOfOneThatHadDied`.
