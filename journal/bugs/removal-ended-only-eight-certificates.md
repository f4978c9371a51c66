# Removing a node ended only its last eight certificates

**Found by** an independent test on real processes.

**How it showed.** A removed host joined again with its ninth-last certificate.

**Cause.** Older hashes were dropped without a trace.

**Fix.** The removal of a node whose list is full counts as one without a record, after which unknown certificates wait for `node admit`. Keeping every hash was rejected: it grows without bound under automatic renewal, and does nothing for lists that 0.7.0 has cut.

**Cost.** After such a removal, each new host needs `node admit`.

**Test.** `ForgottenRemovalTest.aCertificateThatItsRemovedNodeHadRenewedManyTimesMakesNoNode`.
