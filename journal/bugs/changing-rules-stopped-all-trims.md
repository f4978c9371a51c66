# A change of any table's rule every second stopped all trims

**Found by** a reading of the journal, and then shown in the simulation.

**Cause.** A replica's vote counted only if it had been made under the very rules that the leader had, and every change voided the votes. Replicas vote once a second.

**Fix.** How old a file is depends on no rule. From cluster version 9 on a wish names the ages that it has voted on, and the leader uses each vote for that age and all lower ones. Wishes by size still need the same rules, and the leader's own always has them. Each trim is still confirmed against the catalog.

**Cost.** Eight bytes in a wish for each different retention. Rules that change faster than one round trip to the catalog still hold trims up, and so do changes beside a steady flow of readers from the earliest.

**Test.** `TableLifetimesTest.trimsGoOnWhileAnotherTablesRuleKeepsChanging`.
