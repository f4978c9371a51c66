# The first changes of a new table

A source gets a new table's changes only once it has published the table. These ways round were tried on PostgreSQL 15, as a role that is no superuser.

| Option | Result |
| --- | --- |
| Publish all tables, or a schema | Refused: only a superuser may. It would also make the updates of a table without a key fail. |
| An event trigger that publishes | Refused: only a superuser may. |
| Publish the table, and read the slot again | No row comes. `pgoutput` goes by the publication as it was at each change. |
| Copy the slot with the plugin `test_decoding`, and peek | The insert and the update both come, as text. |

The last way is built, in `FirstChanges`.

## What makes it exact

| Problem | Answer |
| --- | --- |
| Where do the two plugins meet? | At the marker of the survey that publishes the table: earlier commits come from the copy, and later ones from the slot. A transaction that spans the marker must have no row from before the publication, so the round waits up to 2 s for the table's writers. |
| Does the copy reach back far enough? | `SlotHold` confirms nothing beyond the last survey. That is only likely to be enough, since a commit can be in the log long before a survey sees it. The proof is that the decoded text has the commit that made the table. |
| The text names a table, and has no OID. | Its row type must be unaltered since the command that made it, and its schema too. This is asked after the marker. |
| It has no keys or type ids. | Each line is held against the table's present columns, by name and type. Anything left over ends the attempt. |
| A successor must give the same positions, but its slot may begin later. | The lines are numbered backwards from the marker. |
| A successor may fail where its predecessor succeeded, or the other way round. | The `suspend` has a fixed place above all lines, and is saved before any later change. A successor repeats the `define`. |

The table is still copied afterwards, so an error here could cost single changes but no latest value.

## What was given up

- **Waiting for a long writer.** The table would have no `define` meanwhile, and progress records would not name it.
- **A table made after a savepoint.** The catalog has the subtransaction's number, and the text only the top one's.
- **Skipping the decoding for an empty table.** A truncation in the transaction that made it leaves no trace in the catalog.
- **A table that is dropped before any survey.** Nothing says what its key was.

One case is known to be inexact. If a table is made without a key, a row's later key is updated, and the key is added, all in one transaction, the log has no old key. The delete of that key then comes only with the copy's sweep.
