# What one HTTP request can cost

A body is at most 16 MiB, and I had taken that for a bound on memory. One change with five million empty header values
stopped a node, because the limit on headers was checked after all had become objects. Looking for other places where
a few bytes become many gave these. I saw the first and the fifth stop a node; the others are from reading the code.

| Input | Why it swelled | Now |
| --- | --- | --- |
| Millions of header values | Each was several objects | The parser counts as it goes, by the rule in `ChangeFormat` |
| Many lines, each with the most headers | The same, within every limit | A change is held encoded |
| A long header name with a list of values | The name is stored once for each value: 3 KB of JSON is 1 MB | A body's encoded changes have their own 16 MiB, and the memory budget is charged for those |
| An object with very many names | The check for duplicates remembers them | The parser stops at a value's limit, and an unknown field is refused even if it is null |
| Long field names, in requests that are all refused | Jackson keeps up to 12,000 names for later parsers, whatever their length | That table is off |
| Thousands of tiny header fields | Netty limits their bytes, not their number | At most 100 |

The fifth was the surprise. No single request shows it: 400 refused requests of 800 KB, one after the other, stopped a node
with a heap of 224 MB. Without the table, parsing a change of 100 bytes took 453 to 499 ns against 404 to 507 before, in three
alternating runs on a busy machine.

Parsing bytes instead of a decoded line would have saved a copy. I did not build it: a line is bounded at 8 MiB, one thread
parses one line at a time, and the strict decoder is what refuses other encodings.

## Fuzzing

`FuzzTest` sends nearly valid requests to a real node with the smallest heap, damaged in one layer or another. Cursors get a new
checksum after their damage, or nothing behind the checksum would be reached. A request fails the test if it gets a 5xx, gets no
answer though it is whole, or makes the node log an error.

Random damage found nothing in two campaigns, of 200,000 and 500,000 requests (from seeds 1,000,000 and 2,000,000). Every fault
above came from asking what multiplies, and has a test of its own. Small mutations do not build a request that is large in just the right way.

    mvn -pl http -am -Dtest='FuzzTest#damaged*' -Dsurefire.failIfNoSpecifiedTests=false -Dfuzz.seed=2000000 -Dfuzz.requests=500000 package
