# A salvage saved old values over newer ones, and after 0.3.0 repeated kept changes

**Found by** a reading of the manual (DC22), and by a tester (`upgrade/09`).

**How it showed.** The manual's commands left a key on its lost value, though it had been written since. After a recovery by 0.3.0 they saved 1,000 kept changes again beside 100 lost ones.

**Cause.** The salvage reads one folder, and nothing compared its lines with the table. Terms of 0.3.0 have no ids, so there all of a log counted as lost.

**Fix.** Each line has its stamp, and the stamp through which the logs are proven equal. `put --file` first reads the table from there (`SalvageFilter`). It leaves out a line whose stamp, key and value the table has.
If a key has any other change, or retention hides some, it saves nothing until the operator says `--outdated skip` or `save`.

| Option that lost (none was built) | Why |
| --- | --- |
| Skip outdated lines by default | In a table of events they are acknowledged data, and the next step deletes the folder. |
| Compare in `node salvage` | It must work with no cluster, and its verdict would be older by the time of the `put`. |
| Take an equal value for a retry | A key that was really set back to that value would end on an old one. |
| The safe point of 0.3.0 | It was the end of the survivor's log, committed or not, so it could hide acknowledged changes. |

**Cost.** Such a `put` needs the right to read, memory for the file's keys, and a file instead of a pipe. `--outdated save` needs neither right nor file, unless the logs share no term or the table was lost.

**Tests.** The two new ones of `SalvageCommandTest`. Both fail if the comparison is left out. `upgrade/09` now checks the table: after a recovery by the real 0.3.0 the salvage printed 1,100 lines, `put` saved the 100 lost ones, and the table had each change once (1 run).

**Left.** A write during the `put` is not seen, since Braid has no conditional write. Lines of `--all` are not compared. This fix made [a repeated `put` lose changes](repeated-put-skipped-salvaged-changes.md).
A write that was retried across the recovery counts as a newer change of its key, and one without a key is saved again.

**Why a concurrent write can still be replaced (open).** The comparison and the saving are two requests, so no client can keep a write from coming between. Writing the newer value once more has the same gap, and gives its readers a change twice. Only the shard's leader can join the two steps. It knows each partition's last stamp, but not each key's. A condition on the partition would never be met in a busy one, and one on the key would read history on the write path. That is a conditional write, a new feature, and was not built.
