# Where a Kafka consumer starts: told, not guessed

No request carries `auto.offset.reset`. Release 0.6.1 inferred a group's start from its joins, commits and stamps, and each rule traded one wrong answer for another.
Ten open bugs came from that, or from a like guess about a feed or a client. Each had a test that failed, or two that could not both pass.

## A group's start

A group at `latest` that restarts before its first commit skips. One that never commits gets old records. Both send the same bytes, so one of them must be named.

| Option | Outcome |
| --- | --- |
| Let `group seek` make a group | Not built. A mistyped name would make a group, a native group's name would become a Kafka one's, and a deploy script that runs it twice would skip. |
| Store where the client's first fetch begins | Not built. A fetch names no group, and two librdkafka programs on a host share the id `rdkafka`. One's start would be stored for the other, which is a skip. |
| Refuse every topic that a declared group has no declaration for | Not built. It would refuse a subscription by pattern. |
| **`group declare`: an offset in every partition, and 0 in any other topic** | Chosen. Offset 0 gives everything or an error, so a declaration that a restore has lost cannot skip either. |

A declaration never moves a group, so it can be made while the group runs. It is refused while the group may be a lost one, since a script would declare `latest` anew.
`--start client` stores only that Braid must infer nothing. The rules for undeclared groups stay: without them the default would skip as Kafka does.

A resumed group counted a topic as new from its next commit on, so a member that came back later skipped. The doubt now lasts for one retention.
A topic that is really added in that time starts at its oldest record unless it is declared.

## What the earliest is owed

A feed with a stream for each shard was taken for consent to lose young records. That guess is deleted, and the feed's setting `--earliest` says it instead.
`whole` also makes the skips of Flink's default start and of kafka-go without a group loud. It is not the default, since it refuses every new consumer of a feed that is older than its retention.

A test demanded that `earliest` give the kept records that lie among removed ones. No offset leads to them: the stamps of the removed ones are gone. `kept` starts after them, and with a stream for each shard there are none.

The first version applied `whole` to every answer about an offset, so the *latest* offset became 0. The random runs, which now draw the setting, failed in 4 of 150 seeds with "A consumer began too early".

## A partition without a commit, under a limit of size

A member at `earliest` that first asks after another has committed needs the error. A consumer at `latest` that restarts needs the first kept record. Release 0.6.1 gave the first answer to groups that assign and the second to those that subscribe.
What parts them is whether a consumer has chosen its own start there before, so that is stored, in one bit.

| When to set the bit | Outcome |
| --- | --- |
| At each request for offsets | Not built. A tool that shows lag would use up the error, and a read would make a group. |
| Also when the answer was the error | Not built. A program that restarts on errors would pass it unseen. |
| **When a connection that was told "no offset" next sends a heartbeat or a commit** | Chosen. Tools send neither. |

A consumer at `earliest` that chose, got its error, and went on in other partitions, gets the first kept record at its next start. It is told once.

## After a loss

- A consumer whose host and id the loss had taken from its group's record fetched newer records until its next heartbeat. Now only the consumers of resumed groups cross a gap until `accept-new`.
  Letting through a connection that has just asked for the beginning would spare `kcat`. It was not built: kafka-go asks for that at every reconnection.
  The random runs now forbid any newer record to a group that got a lost one, where they forbade only the commit. That check did not fail in 150 seeds without the fix, so `KafkaLossesTest` is what shows the bug.
- `accept-new` needs each refused Kafka group named as lost or new. It drops the new ones after the acceptance, since before it their consumers' next try would make them again.
- A native group's record says that its feed's shards have yet to stamp above it, and every join sees to that until one has succeeded. Closing them before the group is made was no cure: its shard can stamp higher in between. It costs a new group one more write.

## The log start

The count of trimmed changes is too low while one shard keeps a change from before another's trim, and the exact number takes a read of history. An idle partition must not be read, so its fetches now say -1, Kafka's "unknown".

## kafkajs and a commit beyond the end

`admin.setOffsets` joins the group, seeks, and resolves at its member's first fetch. No error reaches its caller.

| Option | Outcome |
| --- | --- |
| Store the end instead | Not built. The caller would again be told of a move that did not happen. |
| Store every such commit, as Kafka does | Not built. Other clients report the refusal, and a mistyped offset would replace a good one. |
| **Store it for a member with kafkajs's assignor, with the end of that moment** | Chosen. A consumer gets the error until the partition has grown, and then starts at that end. |
