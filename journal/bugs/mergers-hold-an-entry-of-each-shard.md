# Teams that caught up on large values ended nodes

Found by a tester. Sixty teams on 48 shards, or 200 on 12, each read a feed of their own with values of 1 MB. Two of three
nodes ended with `OutOfMemoryError`.

**Cause.** A shard sends whole log entries, so it overdrew its credit of 64 KiB by up to 2 MiB. Each merger held that
much for each shard, as did the slices that waited for the pace of history, and nothing limited the mergers of a node.

**Fix.** A shard holds back an entry that is larger than both its credit and 64 KiB. It announces the weight, and keeps
nothing. The merger reserves that in `LargeEntries`, a sixteenth of its node's heap, and then sends `Allow`. The entry
counts until its page is taken. Half of the room is for fetching ahead. For the other half mergers take turns, each with
all the entries of its next stamp, so none waits for another while it holds room that the other needs.

**Cost.** Such an entry takes one more round trip, and is read twice. While the room is full, readers of large entries
wait for each other; a stalled one gives its room back after about a second. The link's protocol has a new message and field.

**Left.** The credit for small entries (1 MiB a merger) and the pages that a flow has fetched ahead were still bounded for
each reader, not for the node. That [ended a node too](slow-readers-of-many-feeds.md).

**Test.** `LargeEntriesTest`: twenty mergers held 633 MB before, and under 64 MiB now.
