# A short stall during another node's orderly stop halted the cluster

**Found by** a tester. Node 2 stalled for half a second while node 1 got SIGTERM and stayed down. Nodes 0 and 2 then saved nothing until node 1 returned. Release 0.4.0 went on.

**Cause.** [An earlier fix](restart-soon-after-a-death.md) let a stopping node mark any neighbour that was out of reach as absent at once. The stopping node was then one of the only two present voters.

**Fix.** Only a neighbour whose address refuses connections is marked at once: its process has ended, so it could not stand in anyway. A silent one gets its usual 5 s, and the stopping node stays until it is back or is absent.
It also stays while a returning voter is taken back, and until each neighbour has answered its notice or come into doubt. That covers a death at the very moment of the stop too.

**Cost.** A stop beside a silent node takes up to 7 s. The notice is now a request. A neighbour that is silent for over 5 s, and returns after the stop, still waits for the stopped node, as any absent voter does.

**Tests.** In `SafeToStopTest`: `aNodeThatStallsWhileAnotherStopsGoesOnWithoutIt`, `aNodeThatIsStoppedJustAsAnotherFallsSilentReturnsWithoutIt` and `aNodeThatStopsFirstLetsAReturningVoterBackIn`.
