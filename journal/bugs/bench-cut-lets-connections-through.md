# The benchmark's cut let connections through

Found by an independent test of failovers, which could not use `cut` because each live node came to hold up to 300 silent connections.

`FaultSwitch` dropped the messages that crossed a cut, but not the connections. A node that was cut off still opened a real one for each attempt, about once a second for each peer, and took each that the others opened. It also dropped the news that they had closed. So the accepting side kept, swept and pinged each for 20 s. With real packets no handshake succeeds, and the other side never hears of an attempt.

Now a dial across a cut opens nothing. A connection that comes during a cut is given to the node only once its greeting shows that the caller is on this side. A cut in one direction stops handshakes in both. Attempts that outlast the cut are reset at its end, as before.

The cut-off node's kernel still accepts a socket, since only the greeting says who calls. It is closed when the caller gives up. Earlier figures of the benchmark's `cut` include the false load.

Test: `FaultSwitchTest.noConnectionIsMadeAcrossACut`.
