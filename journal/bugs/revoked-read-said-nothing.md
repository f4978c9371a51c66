# A read whose token was revoked ended with no error line

**Found by.** A tester.

**How it showed.** Lines and events ended after a progress line, as if the node had died.

**Cause.** A revocation broke the answer off, and went round the answer's own way of reporting a refusal.

**Fix.** It takes that way, as other refusals do.

**Cost.** None.

**Test.** `HttpSecurityTest.revokingEndsAnOpenAnswerAndSaysWhy`.
