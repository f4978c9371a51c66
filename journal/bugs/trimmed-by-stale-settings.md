# Nodes that were cut off from the catalog trimmed by the old retention

**Found by** a review, and shown on real nodes by a tester.

**How it showed.** Three of six nodes were cut off, and the retention was raised from 30 s to 7 days. When the cut healed, 496 of
1,000 changes were left. A size limit that had been lifted went on in the same way.

**Cause.** A node believed any copy of the catalog that had been current once since its start.

**Fix.** Before each trim, the shard's leader asks the catalog's leader whether its settings are in force (`SettingsCheck`). That
commits an entry first, to prove that it still leads. Only when full disks stall the catalog does it answer without one: it can then
take no change either, and nothing but a trim frees them.

**Cost.** Nothing is trimmed while a shard's leader cannot reach the catalog's leader, so a long outage of the catalog can fill disks.
Writes then get `DISK_FULL`. Each round of trims on a node takes one request and an empty entry in the catalog. There are two new messages.

**Test.** `RaisedRetentionTest`, by time and by size. `FullDisksTest`, `FullClusterTest` and `FullJournalTest` still free full disks.

**Why nothing is trimmed without the catalog (open).** To all other nodes, two dead voters of the catalog look like two that were cut off, raised the retention and died. So while the catalog's majority alone can
acknowledge a raise, no other node may trim. A fix must make a raise wait for more nodes, and fail without them. None was built.

| Design | Why not |
| --- | --- |
| Each shard keeps the settings, and a raise waits for all | One shard's outage makes every raise fail, just when operators want one. |
| The catalog's third voter vouches | It can be cut off and replaced, and then vouches for old settings. |
| A trim needs over half of some witnesses, and a raise half | It would pass the script and `RaisedRetentionTest`. But the witnesses must change jointly, also across recoveries and restores, and an error there deletes history. It does not help with three of six nodes down. |

The last session did not build the witnesses either. An error in them deletes history, the simulation does not check them, and no session was left to mend one.
