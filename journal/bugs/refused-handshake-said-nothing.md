# kafka-python could not log in, and nothing said why

**Found by** a tester.

**How it showed.** kafka-python 2.0.2 got `NoBrokersAvailable` from a secured cluster, and the node's log was silent.

**Cause.** It knows only version 0 of `SaslHandshake`, which Braid refuses on purpose, and that refusal was not logged.

**Fix.** Every refused handshake is logged, and the manual names the limit. That client still cannot log in: version 0 would be a new feature.

**Cost.** None.

**Test.** `KafkaSecurityTest.aRefusedHandshakeIsLoggedInOneLine`, with a wrong mechanism, which takes the same path.
