# The Debezium copy ran on with wrong rows in five more cases

**Found by** a tester.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A table that was added to the arguments had 7 for 700. | Its migration had been passed over while it was not named. | A file keeps the tables that it was begun with, and refuses others. |
| A row was missing after an insert and a delete under a snapshot row's deferrable key. | Such an insert passed for one that the snapshot already had. | A delete of that key in the same transaction stops the copy. |
| A deleted row of an inheriting table stayed in its parent's copy. | The parent's snapshot has the child's rows, but not its changes. | Each heartbeat logs such parents, and their copy stops. |
| A migration of `"order items"` went unnoticed. | Its topic has `_` for the space, and the log does not. | The program makes the name as Debezium does. |
| So did one under `session_replication_role = replica`. | That turns ordinary triggers off. | They are enabled always. |

**Cost.** One query for each heartbeat, and a message a second for each parent.

**Test.** `DebeziumTest`: `copyRefusesATableThatOthersInheritFromAndATableThatItWasBegunWithout`, `copyStopsAtAMigrationWithoutTriggersOfATableWhoseNameNoTopicCanHave`,
and the deferred case of `copyStopsAtWhatItCannotFollowAndIsRightAfterANewSnapshot`.
