# A repeated `put --outdated skip` dropped salvaged changes

**Found by** a tester of this round's fixes. It came with [the comparison of salvaged lines](salvage-replaced-newer-values.md).

**How it showed.** A `put` of 4,000 salvaged lines ended midway, in an outage. Its repeat exited 0, but left out over 200 acknowledged changes as outdated, and some keys ended on old values.

**Cause.** The repeat took the first try's saves for newer changes of their keys. So did the second piece of a file that was put in pieces. HTTP took salvaged lines without any comparison.

**Fix.** The table does not say who saved a change, so `put` asks where that matters (`SalvageFilter`, `SalvagedKey`).

- It refuses to skip a key that looks half saved: one that has had its first salvaged value since the recovery, and ends on a salvaged one without having had them all.
- Before it saves, it prints the newest stamp that it read, for `--resume`. With that, all earlier changes are others', and later ones are its own if they are the key's first lines in order. The stamp stays the same through any number of tries.
- A put saves a partition's lines in order. So an equal value beyond a missing line is another writer's, and stops it again. So does a key with both kinds of change that ends on a salvaged value.
- Each line has its number. A file that lacks the first lines skips no key until the operator says that its changes came from others.
- HTTP refuses salvaged lines.

| Option that lost (none was built) | Why |
| --- | --- |
| Take any matching prefix for the put's own | A writer that had set a key to its first salvaged value would be overwritten, silently. |
| A header that marks saved lines | The changes would no longer be as they were. |
| A note of progress beside the file | Its absence proves nothing, and the writes in flight would still be unknown. |

**Cost.** Memory for each line, not just each key. A first `put` asks once more if a writer has repeated salvaged values.

**Tests.** All six of `InterruptedSalvageTest` fail with the old rule, and one of `ChangeLinesTest` without HTTP's refusal.
On three real nodes the tester's case was interrupted by an outage, and again by `SIGKILL`. Both plain repeats were refused, and `--resume` left all 3,960 changes in the table once and in order (1 run).

**Left.** A writer that is not paused, against the manual, and writes just the value that the put would have saved next in that partition, is taken for the put.
A resumed put saves lines without a key again, and `--outdated save` all lines of a key that another has changed [since the first try](resumed-save-repeated-changes.md).

**Still open.** `InterruptedSalvageTest.aResumedPutKeepsAnEqualValueOfAWriterThatWasNotPaused` shows the unpaused writer on a real node, and is expected to fail: the resumed put saves the key's later lines over its value.

[Ids in a header](../salvaged-ids.md) have since replaced this fix, and closed what it left.
