# Suspended tokens were shown by no tool once one was accepted

**Found by** a tester, who restored a secured cluster and accepted only the admin's token.

**How it showed.** Every service was refused, while status named no problem and the doctor found nothing. With all tokens suspended the doctor named only the retention. Its remedy was the
manual's next step, and failed until the step after that had been taken.

**Cause.** Only a suspension of all tokens counted as an outage, and the doctor looked at neither.

**Fix.** For as long as any token is suspended, the doctor has the critical finding `TOKENS_SUSPENDED` and status has a line, each with the name of the file to write. The cluster still counts as healthy, since it
serves the accepted tokens. The manual's two steps have changed places.

**Cost.** None.

**Test.** `SuspendedTokensTest.theDoctorAndTheStatusShowASuspensionUntilAllTokensAreAccepted`.
