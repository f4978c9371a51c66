# Dropping a source made half a copy "complete"

**Found by** an independent test.

**How it showed.** A source was dropped during a first copy, and a snapshot then had a part of the rows.

**Cause.** The source's debts were removed with it, so that no snapshot would wait for ever.

**Fix.** A debt of a whole table stays as nobody's, also when the table is excluded. Snapshots are then refused with `CONFLICT`, until a first copy begins or the table is declared complete. The model test then found a table that the database no longer had, and that stayed refused. So a source of the same name also ends the refusal once it has deleted such a table's rows.

**Cost.** With one `--into`, any source's first copy of the table ends the refusal.

**Test.** `SourceVouchingTest.aCopyThatIsGivenUpHalfWayIsNoSnapshot`.
