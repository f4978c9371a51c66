# A part that a leader had fetched from an intake was saved twice

**Found by** [random simulations](../seeds-after-060.md): seeds 61001095 and 61001105 on f291f946.

**How it showed.** An idempotent Kafka producer sent a batch once, and a hashed table had its record twice.

**Cause.** A handover that is called off leaves the leader's last proposed number of a session in place. The leader then fetches
the intake's later parts and saves them. When the intake forwarded those, they were compared only with the old number.

**Fix.** A batch must also be above its session's last saved number. That costs one more lookup.

**Tests.** `PermanentSessionsTest`, and `IntakeOutagesTest.aHandoverThatIsCalledOffSavesNoPartTwice`, which has three records twice without the fix. Both seeds pass with it.
