# Half-closed HTTP connections

A client that shut its sending side after the request got no answer. RFC 9112 says that it may still want one. But a node sees the same FIN from a client that gave up
and now writes elsewhere, and Braid promises that the abandoned write does not land behind the next.

| Option | Verdict |
| --- | --- |
| Serve the request as usual | An abandoned write could follow a newer one. |
| Go on for 100 ms | It keeps the stated bound on a healthy node. But after a pause or a healed cut, a stale request and its FIN arrive together, and it would be saved where it is dropped today. |
| Probe with a 1xx answer, which a closed socket resets | No reset proves nothing while the network is cut. |
| Change nothing more, and answer | Chosen. What is already on its way may be acknowledged; the rest gets 503 with the cause. |

Reads go on while they make progress, since bytes sent to a closed socket end it. One that stands still for a second is refused, so that departed long polls hold nothing.
