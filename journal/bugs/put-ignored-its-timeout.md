# put and delete gave up after 15 s, whatever --timeout said

**Found by.** A tester.

**How it showed.** With the node paused for 25 s, `put --timeout 90s` failed after 16 s.

**Cause.** The look-up of the table had the library's default timeout.

**Fix.** The writing commands give `--timeout` to their client.

**Cost.** None.

**Test.** `PatientPutTest`.
