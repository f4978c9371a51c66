# Revoking the token in use worked, but failed

**Found by** a tester, on real nodes (t4ops/05): exit code 1, in 5 of 5 tries.

**Cause.** The revocation closed the token's links before its own answer was sent.

**Fix.** The one link that awaits that answer is closed a second later. Its new requests are refused at once.

**Cost.** A read that is under way on that link may go on for that second.

**Test.** `RevokedTokensTest.aTokenThatRevokesItselfGetsTheAnswerAndNothingMore` failed without the fix. The tester's script is right now.
