# Eight valid write bodies at once ended a small node

Found by a tester. Eight clients each sent 100,000 small changes to a table with a long name, and a node of 256 MB ended
with `OutOfMemoryError`.

**Cause.** A write was admitted by the work counted so far, and counted only after it was parsed, so each thread admitted
one into the same room. The count ended before the answer was made, and that was a text of 20 MB which was copied three times.

**Fix.** A write reserves by its number of lines, in one step with the check, before it is parsed. It counts until its
answer is made. One that takes over a quarter of the budget also leaves room for what connections hold. An answer in JSON
is written straight into the socket's buffer.

**Cost.** One more pass over the body. A small node refuses such a body with 429 while it works on another.

**Test.** `LargeBodiesTest`.
Without the reservation it failed in a review's one run: a request got no answer.
