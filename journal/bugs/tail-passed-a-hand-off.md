# `tail --stream` passed a hand-off at once

**Found by** a review of the manual.

**How it showed.** With one `tail` for each stream, a key's later changes could be printed before its earlier ones after a move. Only a note on
standard error said so, and the exit code was 0.

**Cause.** The command passed every hand-off itself, though it cannot know how far the other streams are processed.

**Fix.** Where the stream gains partitions it fails with `CONFLICT`, and names the giving streams and the cursor to go on with.
`--pass-hand-offs` is for those to whom the order does not matter.

**Cost.** A script that reads one stream across such a move needs that option.

**Test.** `PutAndTailTest.aStreamStopsWhereItGainsPartitionsAndSaysHowToGoOn`. The test that adds up streams across resizes now gives the option.
