# Closing the known losses by their cause

0.6.1 listed 8 ways to lose data, 33 wrong answers and 5 gaps in security. Mending such bugs one by one had made the list four times as long, so they were sorted into eight causes.
Ids count the bullets of 0.6.1's README: L lost data, W wrong answers, S security, N needless errors and H hangs. X are bugs that it lacked.

| Cause | Closed | A part remains, with a test that is expected to fail | Entries |
| --- | --- | --- | --- |
| Stored comparisons and consents | L2, L7, L8, W27, H7 | H8 | [lost-files](lost-files.md) |
| Old disks | X1, W22, N5 | L3 | [old-disks](old-disks.md) |
| The journal's end, and trims | L4, N10 | L5 | [torn-or-damaged](torn-or-damaged.md), [full-disks-across-a-cut](full-disks-across-a-cut.md) |
| Dates that all shards had to agree on | W17, W18, H14 | X7 | [shard-dates](shard-dates.md) |
| Guessed Kafka starts | W13, W14, W19, W21, W28, N11 | W1, N9, X2, X6 | [declared-starts](declared-starts.md) |
| Guessed Kafka producers | W9, H4, X3 | W11, W30 | [producers-after-a-loss](producers-after-a-loss.md), [table-partitioners](table-partitioners.md), [brief-producers](brief-producers.md) |
| Clients | W10, W20, W25, W26, N4, X5 | W3, W16, X4 | [salvaged-ids](salvaged-ids.md), [renewed-ids](renewed-ids.md), [ambiguous-starts](ambiguous-starts.md) |
| Rights and connectors | S1, S2, S3, W4 | S5, W31 | [revocations-and-admission](revocations-and-admission.md), [debezium-loses-no-deletes](debezium-loses-no-deletes.md) |

Of the remainders, W30, X4 and the window of S5 could be fixed, and are in the known issues. The others are limits. A [second reading](second-reading.md) checked the limits' reasons and
every replaced test. It found ten tests that had become weaker, one of which hid a bug.

A new user's finds are closed too: the snapshot that lost deletes, the [silent `earliest`](trim-notice.md), the poison record (`group skip`), the [stale lag and the misnamed expiry](age-of-lags.md), kafkajs's
move of offsets, and brief producers. The scripts of the first, the third and the expiry use steps that the manual no longer has, so their cases are tests of the project now.

## What was missed

- **The code grew.** Each cause was to leave less code than it found, and none did: the product gained about 8,000 lines and lost 3,900. The old rules for undeclared Kafka groups stay, since without them the default would skip.
- **Most invariants were written with their fix,** and seen to fail only by taking the fix out again. The random runs have no secured cluster.
- **Users must do more after a loss.** The changelog lists the steps. The notice of trims changed its names, and a program that watches the old HTTP header gets no error.
- N7, N13, N14 and H19 stay. A fix for N14 made a test of skips impossible to stage, and was taken back.

## Independent tests on real nodes

One recorded 754,000 acknowledged writes of all three protocols through storms, lost disks, forced recoveries and restores. It found no wrong answer and no loss outside a recovery or a restore, and all 7,162
lost writes that returning nodes had were in their lost files. Five of its six runs missed the bound of one second at a load of 100 to 180, with no control, so that bound is not judged. Nor are retention, upgrades and power cuts.
Twice the cluster took 55 to 58 s to heal after all nodes were killed and one came back on an old disk. That is not traced.

Reading the new code found more than the storms did:

| Find | State |
| --- | --- |
| The word of `accept-move` passed to a copy of the folder, which then led alone and stopped the sound nodes | Fixed |
| The manual's order for salvaging several eras set a key back | The advice is gone, and the cause is listed |
| `salvage --all` into a table that has been trimmed left the lost write out, or repeated old ones | [Fixed](bugs/salvage-of-all-after-a-trim.md) if the table still has one of the shard's lines, and otherwise listed |
| `table set --partitioner auto` forgot the learnt hash, and keys were split | Fixed |
| A skip behind the last report of a group with its own cursors did nothing; a declaration gave no notice of trims | Fixed |
| Kafka's reset to a skipped offset is moved past it; a declared start in the future means the latest | Listed, without tests |
| `node admit` of a hash that no host has reports success; a Kafka group without a commit cannot skip its first record | Open |

## The scripts of earlier bugs

They ran once each on 15604af0, without their controls. The changed steps are those of the changelog. Of the scripts that were not run, 18 fail on 0.6.1 too.

| Result | Scripts |
| --- | --- |
| Right as written | 145 |
| Right with changed steps | 34 |
| Failed on 0.6.1 too, in my run | 3 |
| Regressions | 0 |
| Failed, cause not settled | 0 |
| Not run | 75 (18 of them are known to fail on 0.6.1) |

## Tests that failed on the way

**`FloodsTest` failed in one of five whole runs, and the cause is not established.** After the floods, a request to node 0 got no reply in time. No node had ended. Node 0 had just caught up from a checkpoint and
taken its leaderships back, and was still reading history. The machine's load was about 130, and the host withheld 18% of the CPU. The request was probably the last `group show`, of 4,096 streams. `LagMeter`
refuses new counts after 10 s, but waits for those that are under way, so a slow history read can hold the answer past the client's patience. That code is as in 0.6.1. Nothing was changed for it, in the system or in the test, and the next
whole run had the machine to itself. Later, counts of 8 s in `SlowCountsTest` gave the same error every time, and the meter now answers at its deadline with the streams that are done. That this was the cause in `FloodsTest` is likely, and not proven.

`IntakeOutagesTest` asked for the shard's leader in order to mend its disks, and there was none. With syncs of up to 700 ms a commit had taken 2 s, and the leader had handed over, as it should. The
same seed draws other times on 0.6.1. The test now keeps its list of voters, and asserts what it did.
