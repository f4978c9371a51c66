# A part that a leader had fetched from an intake was saved twice

**Found by** [random simulations](../seeds-after-060.md): seeds 61001095 and 61001105 on f291f946.

**How it showed.** An idempotent Kafka producer sent a batch once, and a hashed table had its record twice.

**Cause.** A handover that is called off leaves the leader's last proposed number of a session in place. The leader then fetches
the intake's later parts and saves them. When the intake forwarded those, they were compared only with the old number.

**Fix.** A batch must also be above its session's last saved number. That costs one more lookup.

**Tests.** `PermanentSessionsTest`, and `IntakeOutagesTest.aHandoverThatIsCalledOffSavesNoPartTwice`, which has three records twice without the fix. Both seeds pass with it.

## It came back by another way

**Found by** seed 63001078 on 4826c286. Its trace has no withdrawal or bar.

**Cause.** A leader proposed a fetched part, and drafted a block with the intake's copy before that was applied. A block drops no repeats, and the leader foresaw only its other blocks. Copies are refused during a fetch,
and how this one got past that was not traced. Two fetches can overlap in one term.

**Fix.** The leader counts a fetched part among what it has proposed, and refuses to propose one while it encodes a block of the same session. So this no longer rests on that refusal.

**Test.** `IntakeOutagesTest.norDoesACopyThatComesWhileTheFetchedPartIsBeingCommitted`.
