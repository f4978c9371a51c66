# A fast reader that reached a slower team was held to its pace

**Found by** a review of the audit's results, and shown on real nodes by a tester.

**How it showed.** It stayed within 15 MB of the team for 8 to 11 s, and after 25 s was still far behind. Alone it caught up in 8 s.

**Cause.** A shared read waits for slower members only as long as reading alone would take. Nothing marked the end of that time but the next sweep,
up to 250 ms later. A team that moved in between was kept, or joined again.

**Fix.** A flow that waits sets a timer for the end of its patience.

**Cost.** Teams of different speeds part sooner, so history is read twice more often.

**Test.** `CatchingUpTest`: 0.2 simulated seconds, and 1.3 without the timer.
