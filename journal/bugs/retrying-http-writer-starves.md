# An HTTP writer that retried could be refused again and again

**Found by** a tester.

**How it showed.** Twenty clients sent bodies of 50,000 changes to a node of 256 MB, and waited a second after each 429. In 25 s one got nothing saved, and another ten requests.

**Cause.** A body was admitted if the memory budget had room at the instant that it had arrived. Nothing remembered who was refused, and a client that had just been served sent its next
body at once, into the room that it had freed.

**Options that lost.** If all bodies wait in memory, they take the room that they wait for. A turn that is given before the body is read lets one slow upload hold up all others. Room that is kept for a refused client
stands idle for its pause, or for nothing if it has gone elsewhere.

**Fix.** A first try is still refused at once. `RetryLine` remembers its checksum and its rank. If the same body comes back a second or more later, it waits for up to 3 s, and no newer large write of its table and token passes it.
Those that wait have a tenth of the budget, and the oldest always fits. One that is refused again keeps its rank.

**Cost.** A retry's 429 can take 3 s, which count against its 10 s. A client that changes its body, or stays away for a minute or 4,096 refusals, starts at the back.

**Test.** `HttpRetriesTest`. Without the fix, ten of its twelve clients got nothing saved. With it, the tester's twenty clients had 2 to 7 requests saved each, in one run.
