# A Java writer that was quiet on a shard was not told of its lost writes

**Found by** a tester.

**How it showed.** A forced recovery lost an acknowledged write. The writer's next write to that shard came five minutes later, or three if it wrote elsewhere meanwhile, and got no error.

**Cause.** A shard sees a loss by the numbers of a session, and the library replaced an idle session in case the shard had forgotten it.

**Fix.** An idle session that has saved a batch asks the shard up to which stamp it has forgotten sessions, and ends only if it may be among them.

A second tester found two holes. A session also ends when a batch is refused for good, as one for a lost table is. And two histories can have equally many recoveries.
So a writer now keeps a checksum of the shard's last recovery with its last saved batch. If that batch's session has ended and the checksum changes, its next write fails.

**Still open.** A writer that has just been told is not told of a second loss, unless it has saved a batch in between. A survivor can serve before its recovery is on record,
so a new checksum alone could tell it twice of one loss.

**Cost.** The answer to `OpenSession` has two more fields. A write after five quiet minutes on its shard takes one more round trip, which a writer that was busy elsewhere used to be spared.
A writer whose session had ended gets `WRITER_FORGOTTEN` once after its shard's recovery, even if it lost nothing.

**Test.** `LostHistoryTest.soIsOneThatHasLongBeenQuietOnThatShard`, whose four cases failed without the fix, as did `aWriteToALostTableDoesNotHideALossInAKeptOne`. `aQuietWriterThatLostNothingGoesOn` and
`WritersTest.aQuietWriterThatWasForgottenGoesOn` guard against needless errors. `aWriterThatWasJustToldOfALossIsToldOfTheNext` is expected to fail.
`WriterTest.anIdleSessionIsReplacedBeforeTheShardCanForgetIt` demanded the cause, and was replaced.
