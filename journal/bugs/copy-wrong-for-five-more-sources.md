# The Debezium copy ran on with wrong rows in five more cases

**Found by** a tester.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A table that was added to the arguments had 7 for 700. | Its migration had been passed over while it was not named. | A file keeps the tables that it was begun with, and refuses others. |
| A row was missing after an insert and a delete under a snapshot row's deferrable key. | Such an insert passed for one that the snapshot already had. | A delete of that key in the same transaction stops the copy. |
| A deleted row of an inheriting table stayed in its parent's copy. | The parent's snapshot has the child's rows, but not its changes. | A heartbeat logs such parents, and their copy stops. |
| A migration of `"order items"` went unnoticed. | Its topic has `_` for the space, and the log does not. | The program makes the name as Debezium does. |
| So did one under `session_replication_role = replica`. | That turns ordinary triggers off. | They are enabled always. |

A second tester found two faults in the first form: a file was tied to a mistyped or dropped table, and a parent's message each second made an idle copy expire. Tables can now be
left out, a file without rows takes [most](copy-without-rows-passed-a-migration.md), and a parent is logged once for each start of Connect.

**Cost.** One query for each heartbeat. A renamed table needs another file.

**Test.** `DebeziumTest`: `copyRefusesATableThatOthersInheritFrom`, `copyRefusesATableThatItWasBegunWithoutButForgetsAMistypedOne`, `copyStopsAtAMigrationWithoutTriggersOfATableWhoseNameNoTopicCanHave`,
and the deferred case of `copyStopsAtWhatItCannotFollowAndIsRightAfterANewSnapshot`.
