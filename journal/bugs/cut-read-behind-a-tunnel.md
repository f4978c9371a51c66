# A cut HTTP/1.0 read looked complete behind a tunnel

Found by a review, and shown with curl: it got a part of the lines from a node that was killed, and exited with 0.

**Cause.** nginx asks in HTTP/1.0, where an answer ends with its connection. Without TLS the only sign of a cut was a TCP reset, and most tunnels pass that on
as an orderly close.

**Fix.** Lines and events are always sent in chunks, as they already were under TLS. RFC 9112 forbids that for HTTP/1.0, but nginx and curl read them, and no
other sign survives every route. The reset is gone.

**Cost.** A program that writes HTTP/1.0 to a socket itself now finds the chunks' sizes among its lines. It fails on its first line, so it is not misled.

**Test.** `TunnelledProxyTest.aReadThatAKilledNodeCutsFails`.
