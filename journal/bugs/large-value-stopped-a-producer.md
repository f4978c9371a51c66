# One value over the limit stopped a Java producer for two minutes

**Found by** a tester. A value of 1.1 MB shared its batch with a small record. The client split and resent it without end, and thousands of later records timed out.

**Cause.** Braid answered `MESSAGE_TOO_LARGE`, which the client takes to be about the batch. Its splitting gave the same batch again.

**Fix.** A record that breaks a limit in a batch of several gets `INVALID_RECORD`, which is final, with the limit in its message.

**Cost.** The batch's other records fail with it.

**Test.** `DecoderTest.oversizedValueFailsItsBatchForGoodAndNotSoThatItIsSplit`.
