# An `accept-recovery` that nobody had asked for deleted writes and tables

**Found by** a review of consents.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A node whose disk had been full since before an upgrade deleted an acknowledged write at once. | The lack of `no-consent-asked` passed for an earlier stop. | A stop renames that file, so only what is there counts. The new name has the checksum of the last recovery. |
| A node with a left-out catalog became the catalog's survivor, and its tables were gone. | Any consent would do. | The refusal saves a comparison as a stop does, and the consent must cover it. |

**Cost.** A full node with no file to rename stops once more.

**Tests.** `ConsentTest.norOnAFullDiskThatLacksTheFileThatSaysSo`, `WayBackTest.aConsentThatNoStopOrRefusalHasAskedForGivesUpNoTable`.
