# Connections without a token could take all places of a port

Found by a review, and shown on a secured node: beside 120 silent connections, with a limit of 100, the admin got only 429.

**Cause.** Each of the three ports counted a socket against `max.connections` when it was accepted, before anyone knew whose it was.

**Fix.** One class, `Places`, counts for all ports. A connection is a stranger until it has greeted or shown a token. Strangers may use the free places and 256
more. Beyond that the one that came first is closed, so a newcomer has the time that it takes others to make at least 256 connections.

**Cost.** A secured node can have twice `max.connections` sockets on its HTTP and Kafka ports, and 256 more: the tokens' and the strangers'.

**Test.** `PlacesTest.strangersMakeWayForThoseWithAToken`.
