# Values expired in spite of --keep latest, and the snapshot was called complete

**Found by** an independent test. On a `compact,delete` topic the command succeeded, and 40 s later a snapshot had none of 100 keys.

**Cause.** One flag stood for both the topic's and the operator's wish, so the command changed nothing. Expiry left no gap.

**Fix.** The catalog notes that an operator holds the values, and then no rewrite expires any. Otherwise an expired key makes snapshots incomplete, like any change that is gone. A rewrite is called off if what it has dropped is wanted by the time that it is listed.

**Cost.** A `compact,delete` topic gives no snapshot once a key has expired. Where 0.7.0 had both wishes, the operator must repeat `--keep latest`.

**Tests.** `TopicSettingChangesTest`: `keepLatestKeepsTheValuesOfATopicThatDeletesThem`, `aSnapshotIsRefusedOnceAKeyHasExpired`.
