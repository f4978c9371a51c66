# One rule stops every kind of group

Independent tests found five ways in which a group that had processed a lost change went on with no error, or got it too late. Each time Braid had guessed what a client had seen.
This replaces the notices of [the earlier design](kafka-group-errors.md#lost-history). The options were judged by reasoning; only the chosen ones were built.

## When a stop ends

| Option | Verdict |
| --- | --- |
| Look for better signs that an error has arrived | There are none. librdkafka joins from its own thread, and `close()` discards the error. |
| **Only when an operator resumes or moves the group** | Chosen, as for native groups. |

## Which groups stop

| Option | Verdict |
| --- | --- |
| Spare Kafka members that have kept their partitions, since their fetches are checked | A quiet partition never gives the proof. The group would stop at a rebalance days later, long after the operator has resumed the others. |
| Spare an HTTP worker that has committed its last page | The coordinator would have to store each page that is asked for again, and an idle worker always has one open. |
| **All whose readers keep no cursor, if their feed may have lost changes** | Chosen. The list is complete as soon as the recovery ends. Groups that lost nothing stop too, but a recovery that rules out a loss now stops no Kafka group. |

## The time before a consumer hears of it

A fetch names no group.

| Option | Verdict |
| --- | --- |
| Hold every fetch across a gap for some seconds | No time is long enough for a paused consumer. |
| Hold them all while any group of the topic is stopped | One forgotten group would block the topic. |
| **Hold those with the host and `client.id` of a stopped group's consumer** | Chosen. They wait and get no error, since others may share both. |
