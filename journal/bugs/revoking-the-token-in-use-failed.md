# Revoking the token in use worked, but failed

**Found by** a tester, on real nodes (t4ops/05): exit code 1, in 5 of 5 tries.

**Cause.** The revocation closed the token's links before its own answer was sent.

**Fix.** The one link that awaits that answer is closed a second later. Its new requests are refused at once.

**Cost.** A read that is under way on that link may go on for that second.

**Test.** `RevokedTokensTest.aTokenThatRevokesItselfGetsTheAnswerAndNothingMore` failed without the fix. The tester's script is right now.

**Still open.** That cost breaks a promise: an open reader on the link got a change that was written 0.2 s after the revocation was answered. The manual's sentence had been weakened to allow it, and is restored.
`FrontendTokenTest.aTokenThatHasRevokedItselfReadsNoLaterChange` is expected to fail. The link's subscriptions could end at once, and only the answer wait.
