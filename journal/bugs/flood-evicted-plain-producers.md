# A flood of plain Kafka producers was evicted, and saved twice

**Found by** a tester.

**How it showed.** With no fault, 250 kcat producers each sent 5 MB to three nodes of 256 MB. The nodes hung up on them for memory, and 1,507 to 6,717 of
1,250,000 records were saved twice. In one run 250 came behind later ones of their key.

**Cause.** There were three. A large request was read whenever little work was under way, whatever others were reading, so any number came in at once.
The time that they then waited for the node counted as their stall. And eviction closed a connection whose earlier write was under way, which freed none of that
write's memory and left it saved without an answer.

**Fix.** `Inflow` counts what has been read and has not started. From a sixteenth of the budget on, a connection gets one request at a time, reads are short,
and a large request needs a turn that reserves its length. A length alone takes no turn, and a request that arrives at under 0.8 MB a second loses its turn, so
stalled clients keep none. Waiting for the node is no stall. A producer that is still evicted loses only what has not started: the rest is answered first.

**Elsewhere.** HTTP counts a write that has started as work only, and answers an evicted body with 429 before any of it is saved. The native link can evict a
connection with writes under way, but its writers number them, so a retry is saved once.

**Cost.** While that sixteenth is taken, also by stalled clients, Kafka requests are not pipelined, and a large one can wait 20 ms for each try at a turn.
An evicted producer's socket stays open for up to 5 s longer.

**Test.** `KafkaFloodTest`.
