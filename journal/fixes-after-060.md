# The bug fixes after 0.6.0

This is the first session. [The second](second-fixes-after-060.md) follows, and [the account](account-of-the-round.md) has each bug's present state.

Names such as `core/06` are those of the independent scripts that showed 0.6.0's bugs.

## Fixed

Each passed on a build of its own fix. None was run again on the final code.

| Passes | Scripts |
| --- | --- |
| Three, and the control | operator/01, 05; upgrade/05; reads/01, 03; suspects/01 to 06, 09, 16 to 19, 21; reports/86, 89; library/01, 05; alarms/03; kafka/01, 02; record/02; connectors/03 (in part) |
| One or two | core/03, 05, 06; consensus/01 to 03, 04 (the refusal is now true), 06, 07; suspects/07, 08 (replaced), 11, 15; alarms/02, 05; upgrade/01, 07; groups/01, 09; limits/01, 02, 04; reports/97; record/01; operator/03, 04; reads/02, 04; kafka/08; connectors/01, 02, 04 to 06 |

Also JN9, JN16, JN17, JN34, DC9, DC23, the Go groups' skip, and by scenario the seeds 9005636, 9002331, 51019639 and 51018405. `lost-arrival-released-a-hand-off` is ported. An adaptation of consensus/05 no longer shows its bug.

## What new tests found

Three independent tests of 0.6.0 found 18 more bugs. Ten are fixed, a full catalog that blocks a restore was not tried again, and seven are known issues. One of them checked a record of 239,631 writes: six of eight runs held, and two were not fully traced.

Two tests of the fixes found nine regressions. The worst reordered keys, so the fix of kafka/06 is undone. See also [latecomers](bugs/latecomers-to-a-restore.md), of which one stays as an upgrade step, and [the seeds](seeds-after-060.md), which found a record saved twice.
No independent test has tried the fixes of idle partitions, lag, stopped groups, closed ends, open files and wide feeds, or those of the regressions.

## Open at its end

The README lists them. Several entries have no test yet.

- **Starving streams** (groups/07, 10, reports/85). An unfinished fix is 3b0d00cd, merged with `-s ours`.
- **suspects/14.** Refusing a commit that survivors cannot prove, with `COORDINATOR_LOAD_IN_PROGRESS`, passed the script, but was not tried with stock clients.
- **No fix tried:** suspects/10 (JN1, JN5), JN2, terms that no other history has, the rights (JN26 to JN28, DC17, DC18), connectors/07 to 12, upgrade/02 to 04, 06, 08, 09, and most outages. operator/02 has only a true preview.
- **Seeds:** 61000372 and 1211 are not traced to a cause, nor are 51009668, 51000121, 51019393, 51002338 and 51007056. 1,500 fresh seeds ran, not 20,000.
- **In part:** CD2, CD5 to CD8. Nineteen named classes may read the wall clock.
- **Read, not run:** Kafka's OffsetDelete checks no right on its topics; `Anchor` deletes any `anchor.*`; a flood can keep out a revocation, a seek or a drop; a bug in `Replicas.command` under a request no longer stops the node; `StampSync` is redundant.
- **Seen once, untraced:** with `acks=0`, 94 of 350 records were missing under overload, and none on 0.6.0; the Debezium copy of an empty table asked for a snapshot after a restart.
- **Not run:** the audit, which has changed; the hour of fuzzing. Many tests of the crashes, and some of growth and salvage, were not seen to fail without their fixes.
