# The first changes of a new table were left out

**Found by** an independent test. It was a known issue, and an announced gap.

**Cause.** `pgoutput` goes by the publication as it was at each change, and only a superuser may publish tables before they exist.

**Fix.** The source [reads them from a copy of its slot](../new-tables-first-changes.md), and still announces the gap where it cannot show that to be exact.

**Cost.** The slot stays 3 to 6 s behind, and a reconnect reads that much again. At each new table, all tables wait while the server decodes the log from the slot's oldest point, for at most 30 s.

**Tests.** `FirstChangesTest` and `SourceNewTablesTest`. A longer form of the second made 88 tables amid 6 kills and 12 broken connections, and none had a gap.
