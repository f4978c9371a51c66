# A worker that committed often stayed on a cut-off node, and its commits never timed out

**Found by** a tester (`groups/13`, `groups/11`).

**How it showed.** With a commit each second, a worker got nothing for as long as its node was in a minority.

**Cause.** Only the refusal of the latest request counted. A refusal takes 3 s there, so none was ever the latest.

**Fix.** A refusal counts unless a later request was answered or the route has moved since it was sent.

**Cost.** None.

**Test.** `WorkersInTouchTest`, its first two.

**Seen.** Each of the tester's scripts passed 3 of 3, and its control once.
