# A table with a domain in its key was never copied past 2,000 rows

**Found by.** An independent test.

**How it showed.** The whole source failed for ever with "operator does not exist" or a violated check.

**Cause.** The last key was cast to the domain. That runs its checks, and a domain over an enum has no operators. Any failed chunk ended the session.

**Fix.** Column and parameter are cast to the base type. A chunk that the server refuses lets its table rest for 5 s, and `source show` has the reason. A table that it refuses to publish is suspended alone.

**Cost.** One small query for each chunk.

**Test.** `OneTablesTroubleTest.keysOfDomainsAreCopiedPastTheFirstChunk`, `aCopyThatFailsIsShownAndTriedAgainWhileEverythingElseGoesOn` and `aTableThatTheServerRefusesToPublishIsSuspendedAlone`.
