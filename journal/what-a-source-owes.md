# What a source owes its tables

## The problem

An independent test met a source's promises where they did not hold: a "complete" snapshot in the midst of a first copy, a live row gone after an erasure,
and a progress record ahead of its changes. Each time only the source knew the truth, and the part that answered did not ask it.

## The rule

The catalog says what a reader must know, so no answer depends on the source being up. `OwedRows` says that a table lacks rows, and holds up new snapshots.
`ProgressTable` says that a table's records mean something only in one order by age.

The other options were given up on paper, so they have no figures.

| Option | Why it lost |
| --- | --- |
| A snapshot asks the source's node | A late team could not start while the source is down, though the table is whole. |
| A snapshot waits while the table is in `except` | A backfill or a steady stream of rereads would hold it up, though no row is missing. |
| An erasure keeps the latest value | That value has the old row in `before`. |
| An erasure starts a backfill | Every team would get the whole table for each customer. It stays the fall-back for keys of rare types. |
| Refuse a key that is not in the source's form | After a change of the key's type, the old form is what must be erased. |
| Send the progress table last in a snapshot | Cursors order rows by table id, and later tables have higher ones. |
| A progress record in every stream | It could vouch only for its stream, so programs that take it for the feed would stay wrong. The source would also have to follow every feed's layout. |
| Hold a record until the group's other streams have passed it | One stuck stream would stop another, and Kafka's consumers cannot do it. |

## What is left

- A feed of release 0.7.0 that has a progress table is resized to one stream, but its Kafka topic keeps its partitions.
- A backfill holds up no snapshot. A migration's copy did not at first, [which was wrong](bugs/snapshot-did-not-wait-for-a-migrations-copy.md).
- A reader from `earliest` passes progress records that were true when they were written, also if an erasure has since taken a row.
- A dead node, or a shard without a majority, holds up the end of every erasure. Its journal may have the value as a former replica or an intake, and nobody can ask it.
