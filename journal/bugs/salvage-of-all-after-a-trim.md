# After any trim, a `salvage --all` either left the lost writes out or repeated expired ones

**Found by** an independent test on real nodes.

**How it showed.** A stopped node's folder was salvaged with `--all`, and the table had since trimmed its oldest changes. `put` called every line doubtful.
`--doubtful skip` left the lost write out and succeeded. `--doubtful save` saved expired changes again, and set a key back.

**Cause.** With `--all` nothing says where the histories parted, so the comparison read from the table's beginning. That had expired, and any expiry put all keys in doubt.

**Fix.** A line that the table has in its original place proves that its shard's history is shared up to there. The shard's earlier lines count as present.
A shard is trimmed from its start, so the later lines are not touched by the expiry. The stamps that are compared are all of one history.

**Tests.** `TrimmedSalvageTest`.

**Left.** If the table has none of a shard's lines left, nothing proves where the histories parted, and those lines stay doubtful. The catalog's safe point would be a guess,
since a refused node may be of a history that the catalog has never heard of. It is a known issue.

That, and the first find below, were [fixed later](../salvaged-ids.md#the-first-break-and-not-the-last).

## Two more finds of the same test

After two recoveries, a write from between them is doubtful and not newer, so `--doubtful save` sets its key back. The fix needs the start of the first era after the file's own.
A shard stores only the start of its last era, and a line does not name its era. The time of a recovery's record follows another clock, and its safe point lies before the survivor's
unacknowledged writes, so either would be a guess. It is a known issue.

The header `braid.salvaged` can take a change past the limit of its size or of its headers, and `put` then refuses the file. The error now names the remedy (`SalvagedLimitTest`).
