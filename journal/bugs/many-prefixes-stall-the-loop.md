# One reader of a feed with many prefixes caused dozens of elections

Found by a tester. A feed of 1,000 prefixes was read from the start of a table of 2,000,000 changes. That took 34 to 44 s,
with 30 to 61 elections, and a live reader of another table waited up to 2 s.

**Cause.** `KeyFilter` tried every prefix on every change, on the loop. Changes that it dropped cost no credit, so a shard
filtered all that it had in memory in one turn.

**Fix.** The prefixes are sorted, and those that start with another are left out, so one search finds the only candidate.
A shard lets other work go after each read of 512 KiB, whatever is kept of it. The same read now takes 2 s, with no election.

**Cost.** None.

**Test.** `KeyFilterTest.aThousandPrefixesCostLittleMoreThanTen` compares the processor time of the two.
