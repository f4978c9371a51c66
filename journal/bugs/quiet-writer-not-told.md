# A Java writer that was quiet on a shard was not told of its lost writes

**Found by** a tester.

**How it showed.** A forced recovery lost an acknowledged write. The writer's next write to that shard came five minutes later, or three if it wrote elsewhere meanwhile, and got no error.

**Cause.** A shard sees a loss by the numbers of a session, and the library replaced an idle session in case the shard had forgotten it.

**Fix.** An idle session that has saved a batch asks the shard up to which stamp it has forgotten sessions. It ends only if it may be among them and there has been no recovery.

**Still open.** A session also ends when a batch is refused for good, since its numbers are then in doubt. A later loss of its earlier batches is not told, unless it takes a batch of the
next session too. That needs a check of one session by the batches of another, which was not tried.

**Cost.** The answer to `OpenSession` has one more field. A write after five quiet minutes on its shard takes one more round trip, which a writer that was busy elsewhere used to be spared.
A writer that is forgotten after 10,000 others gets `WRITER_FORGOTTEN` once if any shard was recovered meanwhile.

**Test.** `LostHistoryTest.soIsOneThatHasLongBeenQuietOnThatShard`, whose four cases failed without the fix. `aQuietWriterThatLostNothingGoesOn` and
`WritersTest.aQuietWriterThatWasForgottenGoesOn` guard against needless errors. `aWriterWhoseLastWriteWasRefusedIsToldOfALaterLoss` is expected to fail.
`WriterTest.anIdleSessionIsReplacedBeforeTheShardCanForgetIt` demanded the cause, and was replaced.
