# A salvage could not put back a value over 1 MiB

**Found by** a reading of the journal.

**Cause.** Named writers save values of up to 8 MiB, but `put` parsed and wrote with an ordinary writer's limits.

**Fix.** A salvaged line begins with its field `salvaged`, and may then be as large. `put` saves such a value as a named writer that lasts for that one change, after all earlier lines and before all later ones.

**Cost.** A few more round trips for each large value, and the right to write as `TABLE.salvage`.

**Test.** `TrimmedSalvageTest.aNamedWritersLargestValueIsSavedOnceAndInOrder`.
