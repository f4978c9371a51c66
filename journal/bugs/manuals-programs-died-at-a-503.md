# The manual's HTTP programs ended at a retryable refusal

**Found by** a reading of the code, and then an independent test of groups.

**How it showed.** After a pause of two nodes the manual's worker had ended with `HTTPError 503`.

**Cause.** The programs retried nothing.

**Fix.** The worker and the reader of pages retry refusals and lost connections, and the script without workers uses curl's retries.
The test of two workers fails at once, with their errors, if one ends.

**Test.** `ManualTest.aPythonProgramGoesOnAfterARetryableRefusalAndALostConnection`.

**Seen.** Each of the tester's scripts passed 3 of 3, and its control once.
