# Who drives the TLS engine

TLS cost 37% more server cores at Tidewell's load on 48 nodes, and the cipher was a tenth of TLS's time. Nodes already used
BoringSSL with AES-GCM, and a turn's messages already left in one write. What remained was paid for each message.

[security](security.md) had guessed that driving the engine without Netty's handler would gain 5% at most, since no step
of the handler was above 1% of a profile. That was wrong. The handler has many steps, each with cold caches. And with a
handler in the pipeline, a connection could use neither the thread's one buffer nor its straight way to the socket.

## Options

| Option | Why not, or why |
| --- | --- |
| Netty's handler throughout | Pooled buffers, promises and a queue for each message. |
| Its handshake, then `SSLEngine` in the thread's buffers | Chosen. It works with both engines, and all checks of certificates stay where they were. |
| BoringSSL's own calls | A few native calls fewer. But Netty keeps the engine's buffer private, and would use it after it was replaced. Not built. |
| Records of our own over the session's keys | The shortest way, and cryptography that nobody has reviewed. Not built. |
| TLS in the kernel | It would save two copies. Java cannot hand over the keys, and the test machine's kernel lacks it. Not built. |
| The JDK's engine | See below. |

## Figures

What TLS adds to sending and receiving one message, in microseconds of CPU: `experiments/transport/Messages.java`, with
ten connections and the quick compiler only, as on a crowded machine. Two alternating runs on a busy 32-core machine,
where a plain message cost 26 to 42 µs at the two smaller sizes, and 50 to 77 at the largest.

| Bytes | BoringSSL, Netty's handler | BoringSSL, driven directly | The JDK, driven directly |
| --- | --- | --- | --- |
| 200 | 21, 22 | 8, 6 | 37, 36 |
| 8,000 | 22, 20 | 13, 7 | 560, 520 |
| 100,000 | 117, 104 | 46, 47 | 6,960, 5,750 |

Whole clusters had one pair of runs each, of 8 s, with other work on the machine. They show only that the cost has fallen.

| Tidewell's load | Server cores, plain | With TLS | More |
| --- | --- | --- | --- |
| 48 nodes | 9.1 | 9.6 | 5% |
| Three nodes, both runs with `dial-off-loop.patch` | 3.9 | 4.8 | 24% |

On three nodes each page goes to 60 teams, about 1 GB a second, so the bytes count for more than the messages.
Encrypting costs 0.23 ns a byte, a third of it in BoringSSL's copy out of its own buffer.

The JDK's cipher is fast only under the optimising compiler, which a node of one core does not use. A `noexec`
temporary folder was enough to fall back to it in silence, so a node now says so, and names the cure. The client's jar
still leaves BoringSSL out, and uses it if it is on the class path.

## What the handler had been doing

- BoringSSL does not throw on a damaged record. It reports success and asks to write its alert first. The first version
  ignored that, and left the connection open and deaf. The test that flips a byte found it.
- The JDK's engine takes only whole records, so the start of one is kept for the next read.
- The answer to a key update goes with the next write. The JDK would queue answers without end, so 32 in a row close
  the connection, as they do with BoringSSL.

HTTP and Kafka connections still use the handler.
