# A Kafka consumer's pattern ended every node

**Found by** an independent test on real processes.

**How it showed.** With a reader's token, a pattern of 31 characters ran nodes out of memory, and one of 18,006 overflowed their stacks. The client went on to the next coordinator by itself. While fixing that, a third showed: RE2/J never returns from compiling `(?i)[a-\x{10ffff}]`.

**Cause.** The guard took a count for that of one character unless `)` stood right before it, and `\Q\E` can stand between. Compiling and matching ran on the frontend's loop, where an error ends the node.

**Fix.** A count now multiplies unless it follows the end of a single character or class. Multiplying by every count was rejected, since a pattern with a date and a UUID would be refused. A pattern that ignores case must be ASCII. Patterns run on a thread of their own, in bounded turns, and an overflow refuses the one request.

**Cost.** A bad pattern is refused only once the topics have been listed.

**Test.** `ConsumerProtocolTest.aBadPatternIsRefused` and `aPatternThatRecursesDeeplyEndsNoNode`.
