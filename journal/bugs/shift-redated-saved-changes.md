# A shift redated the changes of shards that were out of reach

**Found by** a tester.

**How it showed.** The catalog's three nodes were cut from the other three, and their clocks were an hour behind for 20 s. What the others saved meanwhile was afterwards
dated an hour earlier, and a start at its time skipped it.

**Cause.** The catalog's leader took a silent node for one that agreed with its clock, and a silent shard for one without stamps. So its own clock alone could cause a shift, which dates every later stamp.

**Fix.** A shift needs the clocks of most replicas of each shard, and every shard must have closed at its stamp. It is called off if the clocks have come forward meanwhile.

**Cost.** While a shard has no majority, clocks that go back cause no shift, and times stand still until it returns.
A leader that loses the catalog between closing and hearing of the shift still stamps without the lead, if its clock comes right in that time.

**Test.** `WrongClocksTest.changesThatRightClocksSaveOutOfTheCatalogsReachKeepTheirTimes` and `theCatalogsLeaderDoesNotTakeSilenceForAgreementWithItsClock`.
