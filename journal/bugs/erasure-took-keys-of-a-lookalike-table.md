# An erasure took other keys of a table that only had a source's prefix

**Found by** an independent test, before the release.

**How it showed.** A team's own table `shop.derived.pairs` had the keys `{"id":17}` and `{"id":"17"}`. Erasing one took both, and the source wrote deletes there.

**Cause.** Every such name counted as a source's table that it no longer follows, for which it guesses the spellings.

**Fix.** The catalog marks each table that a source follows. Only a marked table gets guesses, or a delete for a missing row. Two misses went too: a number in `jsonb`, and a `numeric` that Java prints with an exponent.

**Cost.** A table that its source stopped following under release 0.7.0 has no mark, so its keys must be typed exactly. The snapshots of a team's own table still wait for the source's answer after an erasure.

**Test.** `SourceLookalikesTest`.
