# Any reader could take a group that had no owner

**Found by** an independent test on real processes.

**How it showed.** After a cluster was secured, another team joined `billing` first, committed its changes and locked it out. A group that an admin had declared went the same way.

**Cause.** Such a group went to the first token that changed it.

**Fix.** Nothing is adopted. The group is for the owner that has its name, and `braid group set --owner` names another. Refusing everybody until then would have broken the manual's own example for no gain, since only an admin makes tokens.

**Cost.** A team whose owner differs from its group's name is refused until an admin has run that command, which needs cluster version 9.

**Test.** `NativeSecurityTest.aGroupWithoutAnOwnerIsItsNamesakesUntilAnAdminNamesAnother`.
