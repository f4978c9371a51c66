# The Debezium recipe made updates fail in tables with generated columns

**Found by** an independent test, on PostgreSQL 18, for a table that got its primary key in a second statement.

**Cause.** The trigger of `prepare.sql` gave the table `REPLICA IDENTITY FULL` while it had no key, and nothing took that back. PostgreSQL refuses updates and deletes if a publication leaves out a column of the identity. A list of columns in another publication did the same from release 15 on.

**Fix.** On 18 the script makes the publication, with its stored generated columns. The trigger gives the default identity to a table that has a key and is published in part, also when a publication changes. It keeps no list of the tables that it has changed, since Debezium would publish that too.

**Cost.** On 18, live changes now have stored generated columns. A table with a virtual column and no key still cannot be updated under a publication of all tables, with or without the script.

**Test.** `DebeziumTest.aTableThatIsPublishedInPartStillTakesUpdatesAndDeletes`. Only its list of columns shows anything on PostgreSQL 15.
