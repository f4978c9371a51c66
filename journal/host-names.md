# Host names, and hosts that vanish

A connection went only to a name's first address, and the JVM kept a name's answer for 30 s. A link gives up after 0.9 s of
silence, so whatever tries other addresses has less than that.

| Option | Verdict |
| --- | --- |
| One address after another, each with a short timeout | Not built. A timeout short enough for three addresses fails a distant host that is alive. |
| Start the next address after 150 ms, and keep the first that connects | Taken. |
| Netty's DNS resolver, to avoid the JVM's cache | Not built. It speaks DNS itself, and so bypasses the system's other sources of names. |
| Set the JVM's cache to 1 s | Taken for nodes and the command. The client library leaves it to its program, since the setting is the whole JVM's. |

Racing does not help when the first address accepts and then says nothing, as a paused process does. So an address goes to
the back when it is tried, and to the front when a byte comes from it.

A short cache makes a node depend on the name service for each connection. So after 200 ms, or on a failure, the last answer
is used.

The command also knocked at a port before it started its client, and only at the first address.

Native links ping, so they already noticed a vanished host. Kafka and HTTP connections now use TCP's keepalive, with 40 s in
all. `TCP_USER_TIMEOUT` would also cover a host that vanishes with a reply unacknowledged, but it can cut off a live reader
that has only paused, so that case is left to the kernel's retries. The test reads the keepalive timer from the kernel's
table of sockets; no test makes a host vanish.
