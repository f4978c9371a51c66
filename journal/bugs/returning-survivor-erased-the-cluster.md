# After two forced recoveries, one returning node made three sound replicas delete their data

Found by a tester.

**How it showed.** A shard was recovered from node 2, which then failed, and again from node 1, which had never heard of that. When node 2
returned, 100 of 100 writes on three sound copies were gone, and the given-up ones were back.

**Cause.** An era was a count and a node's id. Both recoveries had the count 1, so the higher id won, and one message of a higher era
deleted a replica. The catalog's epoch was a count too, so the two catalogs mixed their records.

**Fix.** An era is the second of its recovery, and the catalog's epoch is a term of that era. Copies of the catalog are compared by epoch
first (`Edition`). A message deletes nothing. The catalog lists each shard's eras (`Succession`), a replica of an ended one is set aside,
and it goes only once the shard's nodes show that they hold the present era (`ReplicaDisposer`).

Two recoveries that know nothing of each other are alike in all but their time, so only clocks can order them. A wrong clock must
not delete data. So a replica whose history no later recovery knew of yields only to more voters than it has. Otherwise its node stops and
says how to keep either history.

**Cost.** Catalog file format 3. A left-out replica goes about 0.3 s later. With a wrong clock the wrong nodes stop, and the other
history is served until an operator acts.

**Tests.** `TwoHistoriesTest.theSurvivorOfAnEarlierRecoveryYieldsToALaterOneThatDidNotKnowOfIt` and
`aClockThatWasAheadMakesNoSoundReplicasDeleteTheirData`, and the simulation's `LossSeries`.
