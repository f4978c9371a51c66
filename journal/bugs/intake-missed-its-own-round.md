# After a handover was called off, an intake missed its own last round

**Found by** the simulation (seed 63009163 at 7b8ceb59). The second symptom was found by reading, and shown by its test.

**How it showed.** Nothing was lost, yet an idempotent Kafka producer's good batch got `INVALID_PRODUCER_EPOCH`. Or a batch stayed saved in part until some producer wrote to that intake again.

**Cause.** A leader whose handover is called off leads on in the same term, and its earlier proposals may commit later. Its new `Intake` had read the registers before that, and found out only when its next entry failed.
Meanwhile a shard fetched its part of the missed round, and refused the round before with `CONFLICT`. The intake took that for proof that its log had gone back, and still believed it after it had read the registers again.
With no next entry, it never forwarded the missed round. The withdrawal of late batches had no part in this.

**Fix.** That proof is dropped when the stored head turns out to be another. Each second an idle intake also compares its head with the stored one. `PinnedIntake` commits an entry before it reads, and needs neither.

**A wrong guess.** A newly elected leader was suspected first, but it has applied all earlier entries.

**Cost.** One lookup a second.

**Tests.** `IntakeOutagesTest.aRoundThatIsCommittedAfterAHandoverIsCalledOffIsNotTakenForALoss` and `suchARoundIsFinishedThoughNoProducerWritesAgain`. Both failed without the fix, and the seed passed with it. There is no script.

**Not checked:** whether `Coordinators` and the catalog's `Editor` can miss an entry in the same way.
