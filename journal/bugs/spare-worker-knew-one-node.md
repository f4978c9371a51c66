# A spare worker dropped out of its group with the only node that it named

**Found by** a tester (`library/02`).

**How it showed.** It ran on in silence, and the group had no workers.

**Cause.** A client learned addresses only by reading or writing.

**Fix.** A worker asks for the relays of stream 0 when it joins. `obstacle()` also shows the coordinator's refusals.

**Cost.** One request for each join. A client that only administers still knows only its seeds, but its calls fail aloud.

**Test.** `WorkersInTouchTest.aSpareWorkerOutlivesTheOnlyNodeThatItNamed`.

**Seen.** Each of the tester's scripts passed 3 of 3, and its control once.
