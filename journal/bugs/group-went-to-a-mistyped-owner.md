# `braid group set` took a mistyped owner

**Found by** an independent test on real processes.

**How it showed.** The command said that the group belonged to the misspelt name, and its team stayed locked out.

**Cause.** An owner is only a name on tokens, and nothing looked for one.

**Fix.** The command refuses an owner that no valid token has, unless it is given `--force`. The library's call stays as it is, since a program may give a group away before it makes the token.

**Cost.** One more request.

**Test.** `NativeSecurityTest.aGroupGoesToAnOwnerWithoutATokenOnlyByForce`.
