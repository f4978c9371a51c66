# A hand-off hid a stream's expiry from an HTTP worker

**Found by.** A tester.

**How it showed.** A stream's checkpoint was at a hand-off, and later changes had expired. Eight of 18 workers got up to four pages of other streams before the error.

**Cause.** The page took the hand-off for the stream's answer, and was sent before the refusal came.

**Fix.** A stream that begins at a hand-off has answered only once it has come further.

**Cost.** Such a page waits for the stream's next progress, 1 s at most.

**Test.** `WorkersErrorsTest.aHandOffDoesNotHideTheExpiryOfWhatFollowsIt`.
