# The Debezium copy lacked columns of some types, and had nulls for some values

**Found by** a tester.

**How it showed.** A composite, a multirange, an `interval[]` or an array of a domain was absent from every row. A `numeric` NaN and
inner arrays were null. A trial of some sixty types and their arrays showed more: a streamed `name` and an array of enums with a null
were null, an interval's months became days, and an inner `text[]` was the name of a Java object. The program ran on in silence.

**Cause.** Debezium's default conversions, and its default of logging a failed one and sending null.

**Fix.** Three settings carry unknown types, numbers and intervals as text, and a fourth stops the connector at a failed conversion.
The heartbeat logs tables with types that are still lost, and `replica.py` stops at what may have been a nested array. Since composites
and ranges are now copied, `migrations.sql` also logs changes within them. It had missed `DROP EXTENSION ... CASCADE` too.

**Cost.** `numeric`, `money` and `interval` have a new form in events and keys. A failed conversion in any table stops the whole connector.
An array of nulls alone stops its copy, though it was copied rightly before.

**Test.** In `DebeziumTest`: `copyKeepsTypesThatDebeziumDoesNotKnowAndNumbersThatAreNotFinite`, `copyStopsAtArraysThatDebeziumLoses`,
`connectorStopsAtAValueThatItCannotConvert` and `aChangeWithinAColumnsTypeIsLoggedOnlyIfItChangesValues`.

**Still open.** An array's bounds and the offset of a `timetz` are lost. Neither the event nor the catalog shows that a value had one, so
only refusing all such columns would stop the copy. `copyLosesAnArraysBoundsAndATimesOffset` asserts the symptom.
