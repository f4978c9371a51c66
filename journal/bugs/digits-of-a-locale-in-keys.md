# A node with other digits made idempotent producers fail

**Found by** an independent test of 0.6.0 (reports/98).

**How it showed.** With one node in the locale ar-EG, a plain crash failed thousands of records with `INVALID_PRODUCER_EPOCH`.

**Cause.** A round's key was formatted in the default locale. The next leader could not delete it, and a later one forwarded it again and took the refusal for a sign of lost data.

**Fix.** That key, and those of refused offsets and given starts, use `Locale.ROOT`. An intake renames the rounds that an earlier release stored under other digits. The command and the node also set that locale, for their messages.

**Cost.** A refused offset or a given start that 0.6.0 stored under other digits is not found again.

**Tests.** Two in `IntakeOutagesTest`, and `ArchitectureTest.noKeyDependsOnTheLocale`. All failed before.
