# HTTP behind proxies

The door was tested only with clients that dial it directly. Behind nginx with nothing but `proxy_pass`, the manual's
example ended normally with 55,907 of 1,000,000 changes when its node was killed, and live streams sent nothing.

## A cut must not look complete

I had relied on HTTP/1.1's last chunk. But nginx asks its upstream in HTTP/1.0, where an answer ends with its connection.
It took the dead node's close for the end, and sent its own client a proper last chunk.

`experiments/cut-streams` tries what a dying process can leave behind, with nginx 1.22.1 and curl:

| The node's side | Without TLS | With TLS |
| --- | --- | --- |
| A plain close | looks complete | looks complete |
| A TCP reset (`SO_LINGER` 0, which the kernel also honours on `kill -9`) | cut | **looks complete** |
| Chunks, though the request was HTTP/1.0 | cut | cut |

My first plan was the reset alone. It fails under TLS, and so on every secured cluster. I had also expected TLS to be safe
by itself, since a killed process sends no `close_notify`; nginx does not ask for one.

| Option | Verdict |
| --- | --- |
| Refuse streams over HTTP/1.0 | Safe, but default nginx would not work at all. |
| Chunks for every HTTP/1.0 request | The least code. RFC 9112 forbids it, and a script that writes HTTP/1.0 to a socket would find the chunk sizes among its lines. |
| **A reset without TLS, and chunks with it** | Done. The rule is broken only where nothing else works, and where hand-written clients are rarest. Programs that follow the old manual are protected unchanged. |
| Always end lines with a line that is no change | It helps only a program that checks for it, and breaks each one that takes every line for a change. |
| **The examples ask for `progress`, and check the last line** | Done. It is the same check with nothing broken: a program that checks but forgets to ask fails on its first run. |

Later [replaced by chunks for all](bugs/cut-read-behind-a-tunnel.md), because of what was left: a hop that turns a reset into a plain close, between nginx and a node without TLS, hides the cut from a program
that does not check. And a reset may discard the last line, with its error; the reader gets that error when it resumes.

## Silence

`X-Accel-Buffering: no` stops nginx from gathering a stream. nginx also cuts an answer that is silent for 60 s, and plain
lines had no heartbeat. An empty line would break `JSON.parse` in the old example, so a quiet answer gets a space, which
becomes the start of the next line. An `until_now` answer gets none, since no line may follow.

## EventSource

- A bare `id:` moves a browser's place, but npm's `eventsource` ignores it, and so lost what was written while it
  reconnected. Progress is now an event with data. An idle stream sent 712 bytes in its first 2 s instead of 121.
- A retryable failure had status 200 only once a read was open. The limits on readers and connections, and the check of
  tokens, came earlier and closed an `EventSource` for good. Now one function shapes every refusal.
- That made a new gap: a refused reader with `from=latest` saw `open`, came back later, and skipped what was between. So it
  is given its cursor before it is refused.
- While the node is down nginx answers 502, which no server can prevent. The manual's page therefore reopens by itself.

A browser's `EventSource` cannot send a token. A token in the address ends up in logs. A cookie goes to every port of the
host, and is blocked across sites. A short-lived ticket needs a key that all nodes share, and expires under a reconnect. None was
built: a library that sets the header, or the site's own proxy, needs no new way in, and the tests run both.

## A refused read made its group

The group kept the refused request's start, and the corrected request silently began there. Checking the stream's number first
would have missed the worse case: `from=1h` past retention made a group that could never be read. So a read that would
make a group is first tried without it. That costs one more subscription, once in a group's life.
