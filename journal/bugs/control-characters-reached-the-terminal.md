# Other teams' text reached the operator's terminal raw

**Found by** an independent test on real processes.

**How it showed.** A Kafka client's id or a database's table name could clear the screen, or add a line to the doctor's findings.

**Cause.** Only `tail` escaped what it printed.

**Fix.** `Output` escapes control characters in all that it prints, and also line ends in cells and findings.

**Cost.** None.

**Test.** `OutputTest`.
