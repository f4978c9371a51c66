# Another cluster at a moved node's old address ended library clients

Found by a tester. At the next short pause of another node, `put` and `tail` tried the old address and ended with `WRONG_CLUSTER`.

**Cause.** One address's refusal was final for the whole client.

**Fix.** It is final once all known addresses have given it, or none has answered as this cluster for 30 s. Until then the address counts as down.

**Cost.** If a cluster is made anew with one of its nodes down, clients learn that 30 s later.

**Test.** `ReaderTest.anotherClusterAtSomeOfTheAddressesIsPassedOver`.
