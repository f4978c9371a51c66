# Partitions that were read with no writes

The audit's scenario `recovery` broke "An idle partition is never read": about 5 s after the last write, four nodes counted 66 to 123
reads each, none of them empty.

## Wrong guesses

| Suspect | Why it looked right | Why it was not |
| --- | --- | --- |
| An HTTP group that polled a retired stream | Its cursor stood still for 10 s. | A retired stream has no partitions. The cursor stood still because a new merger first only confirms its start, sends progress a second later, and the request waited just 1 s. |
| A Kafka flow that reread its tail | The same counts came twice. | A flow stays open while it is fetched from. |
| The measuring of lag | It counts at old stamps. | The audit never asks for lag. |

Reading did not find it. A line in the log for each late read and each count, in one run of the same seed, settled it:
no subscription read anything in the quiet spell. Three shards were asked for a count at their end, and then for three at 9.3 s, where
the recoveries had cut them.

## The cause

A Kafka group commits every 5 s. Its first commit after the last write is beyond the end that the coordinator's node knew, so the node
asks for the end. Every answer about an offset also says where each era begins, and that was counted anew each time, in history.
So after a forced recovery, every such commit and every poll of a lag tool read files, for as long as retention kept the cut.

| Option | Verdict |
| --- | --- |
| Store the count with the recovery | It depends on the feed and its stream, and feeds can be made later. |
| Let each shard remember its last counts in history | It would serve `group show` too, but still costs the messages, and needs a size. |
| **Let the node remember it for a stream, until the next recovery** | Chosen (`EraStarts`). Whether retention has passed the cut is still asked each time, which reads nothing. |

A node still counts once for each stream that it is asked about. `IdleAfterRecoveryTest` fails without the change.
