# The first changes of a new table

A source gets a new table's changes only once it has published the table. These ways round were tried on PostgreSQL 15, as a role that is no superuser.

| Option | Result |
| --- | --- |
| Publish all tables, or a schema | Refused: only a superuser may. It would also make the updates of a table without a key fail. |
| An event trigger that publishes | Refused: only a superuser may. |
| Publish the table, and read the slot again | No row comes. `pgoutput` goes by the publication as it was at each change. |
| Copy the slot with the plugin `test_decoding`, and peek | The insert and the update both come, as text. |

So the changes can be had, and the gap is no limit of PostgreSQL's. The last way was not built, for lack of time. It needs:

- a spare slot, and a plugin that not every server has;
- the source's own slot held back to the last survey;
- a second parser, of text that has no keys or type ids, and a decoding of every table's changes since then;
- positions for those changes above all that were sent meanwhile, which stay the same across a crash, as `Checkpoint.Owed` has for definitions.
