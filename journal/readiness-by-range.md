# Readiness by range

## The problem

One list of partitions by last change serves a reader of everything. A reader of a range, far back, [paid for all the others](bugs/reads-walked-idle-partitions.md).

## Options

Only the last was built. The sizes are worked out, not measured.

| Option | Why not, or why |
| --- | --- |
| A list for each table | The streams of one wide table still pay for each other. |
| A list for each stream | Feeds and layouts overlap without limit, and storage knows neither. |
| End the walk where memory's runs end, and remember counts | Nothing then says whether older changes exist, and each write outdates the counts. |
| A binary tree with the latest stamp and a sum | One more object for each partition, and 20 levels for each run. |
| A wide tree with the same | Each find costs a look at every idle sibling. |
| A tree of 16 whose branches keep their children by last change | A find costs two looks a level, and a bound 16. It also replaces the hash map: about 65 bytes a partition in a full table, and 110 in a thinly written one. |

A file's header is in stream order. Sorting it by partition would need a new format, or a sort at each load. Buckets of 256 ids take one pass, and about the header's own size.
