# A recovery revived a dropped name's marks

**Found by** an independent test.

**How it showed.** A name was dropped and used again, and a forced recovery took some shards back to before the drop. The writer's new changes were then answered as saved before, and were in no table.

**Cause.** A mark said nothing of the life of its name, and each shard released the name by itself. A drop that was cut short left marks in force in the same way.

**Fix.** Claims and marks have a life, and an opening brings all shards to one. See [the lives of names](../lives-of-names.md).

**Cost.** A name's first opening, and the first after a loss, take one more entry in a shard. It needs `braid cluster upgrade`.

**Test.** `NamesAfterLossesTest`, and the seeded `DroppedNamesTest`.
