# A lifetime for each table

**The problem.** A shard had one chain of history files and one trim point. So no table could be dropped or have its own retention, and under a size limit a flood of clicks erased every invoice.
Commit 27879dc0 had a working design, made before [closed ends](closed-ends.md). This is its port.

## Trim points, not chains

| Option | Verdict |
| --- | --- |
| A chain of files for each retention | Not built. Tables without a setting would still share a chain, a raise would save no history, and each chain costs a sync for each window. |
| Holes punched into files | Not built. Java has no call for it, and small tables share pages. |
| **One chain, a trim point for each table, and files written again without the trimmed tables** | Chosen. The write path is unchanged. The price is a second write of whatever outlives its neighbours. |

A table's trim point is the end of a file, whose successor's header has every partition's last position. So expiry stays exact.
Replicas rewrite in their own time, and copy parts from each other. Each header, window and summary therefore names the tables that it lacks, and a replica whose log has not brought that trim refuses the read.

## Trims by table against closed ends

All shards close the end of each file, and its age counts from then. That proof names no retention and no table: *every change up to this end, in any shard that was not silent, is at least this old*.
So it stays as it is, and is asked once for each retention that some table has.

| Option | Verdict |
| --- | --- |
| Leaders sample the ages of writes, as in 27879dc0 | Not taken. It trusts stamps for the last hundredth of the retention. |
| Each replica's wish has a stamp for each table, as in 27879dc0 | Not taken. Every replica would walk its tables each second, and send them. |
| **A wish has a stamp for each distinct retention** | Chosen. The leader takes the median of each, and walks the shard's retained tables only when a median has moved (`AgreedAges`). With one retention a wish is what it was. |
| A table's lapse also vouches for tables of a shorter retention | Not taken. The log records what *once* was past retention. After a raise, that would vouch for a table that never was, and Kafka's `earliest` would skip it. |

| Place | Rule now |
| --- | --- |
| `EndCloser` | Unchanged. It waits for a silent shard for a sixteenth of the *cluster's* retention. A shorter table is trimmed meanwhile by its files' endings, and counts as lapsed only once they are on record. |
| `Lapse` in a trim | A stamp for all, by the longest retention, and one for each retained table. Exceptions are kept from the lowest, so each table still finds its silent shards. |
| `GivenUp`, `Offsets` | Both stamps are by table, and stranded changes are counted by table. With one retention the same requests are made as before. |
| `StampAges` | One list serves all retentions: as fine as the shortest needs, and thinned by age up to the longest. |
| `SettingsCheck` | The catalog confirms a digest of all tables' rules and drops, besides the settings. |
| `LostTables` | A dropped table is known, and a table counts only while it has changes above its own trim point. |
| `TrimNotices`, `JournalExpiry`, `LastSizeLimit` | Go by the furthest trim. Intakes are told of trims as soon as any table has a rule or was dropped. |
| `ExpiryWatch`, `ChangedEnds` | Took one stamp as the sign of a new trim. A table can be trimmed below another's point, so they take a digest or a sum. |
| `Pruner` | Counts kept changes by table, and asks for the trims again after counting. |
| `Offers`, `Partitioners` | Unchanged. The first reads whole files, and the second only what earlier releases stored. |
| A Kafka group in doubt after a loss | May bring back a topic for the longest retention, since that long its records are kept. |
| Kafka's `Caller` | Kept a table for as long as the catalog's epoch. A drop now ends that too. |
| Salvage | Starts at the table's own trim point, and passes over a file that was copied without the table. |

The readiness tree lists a shard's tables by taking each branch of one table whole, so writes keep no list of tables.

## Drops

- Only the catalog's record of dropped ids lets a node discard changes. A table that a copy merely lacks may be new, or lost.
- A leader that is cut off from the catalog would acknowledge a new table's writes into the dropped one of that name. So a name's next use waits until every shard has logged the drop (`DropNotes`). The drop itself waits for no shard, since it must work on full disks.
- An intake retries a committed round for ever. So shards take a dropped table's changes from intakes, and trim them.
- In 27879dc0 a dropped table's group vanished, and a worker went on with a new one. Here it stays, as that of a lost table does. That alone was not enough: a worker's heartbeats went on succeeding, and its next poll had no error. The coordinator now refuses them.
- After a loss of the catalog, `cluster set` with both limits needed no `--force`, since the operator had vouched for them. A table's own retention that the restore had brought back would then have trimmed with a preview of 0 changes.
  Now such a cluster's preview counts every table, and needs `--force`.

## One stamp in all shards

**This was built, and then taken back; 1bd6fc22's parent has it.** An independent test wrote 150 MB evenly to three nodes and set a limit of 120 MB. The preview named 25 MiB, but `earliest` then gave 0.6 MB, where 0.6.1 gave 111,
and lifting the limit did not undo it. A cut can only be as fine as the files, and each shard had one. A next attempt must first make shards end their files together, in small steps. The rest of this section describes the design as it was.

A size limit cut each shard at the end of one of its own files. A Kafka partition begins after the last removed change of any shard, so the older changes of the others were kept, and no offset led to them.

| Option | Verdict |
| --- | --- |
| Give those changes offsets | [No numbering is safe](kafka-gaps.md#the-beginning-of-a-partition-under-a-limit-of-size). |
| A start asks all shards how far they have trimmed | Not built. A stream would need every shard, and the files would keep their room. |
| A leader sends its stamp to all shards, which keep it in a register | Not built. It costs an entry in every shard for each trim of any, and a silent shard or a successor must be told again. |
| Agree on the stamp first, and trim afterwards | Not built. A filling disk would wait for the catalog's disks. |
| **Trim first, and then note the stamp in the catalog** (`TableCuts`) | Chosen. A node does so at most every 5 s. Every shard reads it from its copy, and leaves out what is below it at a start. |
| The same, and every shard drops its files below the cut | Built, and taken back. Six cases of `FreeingRoomTest` failed: evenly written shards end their files together, so freeing one file took all six. Files now go only as a node needs room, and a cursor below the cut goes on until then. |

The stamp is that of the table's last removed *change*, and not the end of the file. So a flood that shares files with a small table cuts that one no further than it must.
Pinned tables are not cut. Each of their Kafka partitions is in one shard, so a cut would only hide a quiet partition's records.
A recovery voids the cuts, since it may bring changes back. Leaders then find them again in their own trims.

**What had to change with it.**

- Files go oldest first, and no longer from the shard that holds most. One file of a busy shard would otherwise hide all of a quiet one's older history.
  A node with one table no longer has a rule of its own. Full disks keep the old order: with the new one, six cases with a cut link took a file too many.
- Then a shard without a leader has the oldest files, which cannot go, and the others would grow to the whole limit beside it. After 10 s it is left out, and counts for at most an equal share.
- A start can now lie among changes that are not sealed. `SuccessorStarts` surveyed only files, and would have refused such a reader until the next seal.
- A shard closes the cut as soon as it hears of it. One that was away, with a slow clock, would otherwise go on saving changes below it.
- The preview of a table's size limit finds the one stamp, where it took a like share from each shard.

**The price** is that quiet shards lose history as early as busy ones, and that a new reader passes over up to a file in every shard which is still on disk. That is an eighth of the history, but all of it if a limit is first set while each shard has one file.
A Kafka consumer gains only the room that the quiet shards' old files had taken. For the rest, the other readers now begin where it does.
Its default start is still refused while size has taken young records, since Kafka has no notice. What a shard saved while it was cut off, with a clock that is behind, goes with the cut.

Taking out the cut, the exception for pinned tables, the rule for a shard without a leader, or the survey in memory fails `TableCutsTest`. Taking out the closing does not: something else closes the shard in that scenario, so that rule rests on reasoning.
75 random runs with a size limit forced on passed (from seed 91000000), and then 60 with either kind of trim (from 91001000). The audit's probe of a size limit demanded the old rule, and now demands one beginning from all three frontends.

**Nothing of `stranded` could be deleted.** Kept changes still lie among removed ones for the seconds until a cut is on record, after [a long outage](closed-ends.md), and in a feed of several tables.
`UnevenTrimsTest` and one case of `TrimmedStartsTest` keep their assertions, and now keep the cuts from the catalog. `KeptJournalTest`'s quiet shard now has a table of its own. The expected failure demanded that Kafka get the quiet shard's changes. `TableCutsTest` demands that it get what the library gets.

## What is left

- A dropped table's partitions keep their end positions in the heap and in checkpoints, and count toward the limit. A restore can bring the table back, and `Ids` finds used ids by them, so forgetting them needs a design.
- Any change of a table's rule, and any drop, voids the trims that are under way in all shards, for about two seconds. Such changes every second would stop trimming.
- A restore that loses a table's *only* rule leaves no trace of it. The manual tells the operator to check `table list`.
- If some table outlives the others, Kafka's `earliest` can be refused in vain for a feed of several tables, where a shard's trimmed files had only some of them.
- What is left of files is not merged, and a rewrite is not paced. On a full disk the size limit takes whole files, with all their tables.
- A node that crashes in a rewrite, and whose replica has left before it starts again, keeps the unfinished `rewriting.` file.
- A library writer fails all writes in a batch that has one to a dropped table. A preview names a group by its oldest unprocessed change of any table.
- The status page shows no table's retention, and Kafka's `DeleteTopics` and `retention.ms` are not connected. The audit has no scenario. Nothing was measured with thousands of tables.

## Runs
