# A source silently ignored a pattern that was quoted or followed a space

**Found by.** An independent test.

**How it showed.** `--exclude public."Salaries"` excluded nothing, so the table reached every reader.

**Cause.** Patterns were compared only as typed, and nothing checked that each matched.

**Fix.** A pattern also matches without its spaces and its SQL quotes. `add` refuses one without a star that matches nothing, and one that would match only in another case.

**Cost.** A stored source now does what its patterns say. A table that comes later needs a star.

**Test.** `SourceConfigTest.aPatternMayBeQuotedAsInSqlOrFollowASpace` and `SourceCheckTest.aPatternThatCanOnlyBeAMistakeIsRefused`.
