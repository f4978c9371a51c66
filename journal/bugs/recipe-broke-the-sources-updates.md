# The Debezium recipe made the source's own updates fail

**Found by** a tester, for a table in a publication with a list of columns, and on PostgreSQL 18 for one with a generated column.

**Cause.** `migrations.sql` gave every table `REPLICA IDENTITY FULL`, and PostgreSQL refuses updates and deletes if a publication leaves out a part of the identity.

**Fix.** It spares those tables, and a trigger takes the full identity from one that becomes such a table later. The copy stops at them, and says why.

**Cost.** They cannot be copied. A later one gets the default identity, even if it once had that of an index.

**Test.** `DebeziumTest.aTableThatIsPublishedInPartStillTakesUpdatesAndDeletes`. CI has no PostgreSQL 18.
