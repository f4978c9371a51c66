# An HTTP writer that retries can be refused again and again

**Found by** a tester. It is still open.

**How it showed.** Twenty clients sent bodies of 50,000 changes to a node of 256 MB, and waited a second after each 429. In 25 s one got nothing saved, and another ten requests.

**Cause.** A body is admitted if the memory budget has room at the instant that it has arrived. Nothing remembers who was refused, and a client that has just been served sends its next
body at once, into the room that it has freed.

**Fix.** None was tried, for lack of time. Large bodies would have to wait their turn in their sockets, as Kafka's do.
A later session weighed two ways, and built neither. Whole bodies that wait in memory take the very room that they wait for. A turn that is given before the body is read
lets one slow upload hold up all others, and ends the prompt 429 that the manual promises and `HttpNeighboursTest` checks.

**Test.** The known issue `retrying-http-writer-starves`.
