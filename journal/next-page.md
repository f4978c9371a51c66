# An HTTP worker's commit rides on its next read

## The problem

A worker made two requests for each page, and each waited for a synced write of its group: the commit, and the read, whose write
shows that the coordinator still leads. Keeping the reader open between pages had already cut the p99 from 130 ms to about 33, but the servers
still took 6.5 cores for 15,000 writes a second and 12 teams of four workers. A profile was flat: 37% on the HTTP loops, 35% on the nodes'
loops and 21% on the sockets' threads. Making JSON was under 5%. So the cost is in the number of requests and messages.

## Options

Single runs. The shared machine had a load average of about 45, so its tails say little.

| Design | Machine | p50 / p99, ms | Server cores |
| --- | --- | --- | --- |
| Two requests a page | Shared | 18.9 / 33.5 and 22.8 / 43.0 | 6.5, 6.7 |
| `next`: one request and one write | Shared | 21.2 / 45.1 | 5.7 |
| `next` | Quiet | 13.8 / 23.0 | 6.2 |
| `next`, and pages on a common beat of 12 ms | Quiet | 17.5 / 30.6 | 5.6 |
| The same on one log | Quiet | 12.7 / 28.9 | 6.0 |

I expected half the requests to mean nearly half the cores. But a worker asks again as soon as it has its answer, so a cheaper page
mostly means more pages. The beat was meant to stop that, and saved only 0.6 cores for 8 ms. It is in `experiments/paced-pages`.
Java teams at this load take 2.1 to 2.4 server cores at a tick of 2 ms or less, so much of the rest belongs to rounds, not to pages.

## The choice

`POST /v1/feeds/{feed}/next`, without a beat. A commit for a lost stream is no refusal there, unlike at `checkpoints`: a first copy of
the request may have saved the commit and then released the stream. Its retry would get `FENCED`, the worker would join anew, and its
other streams would stand still for a whole session. The page says `"committed": false` instead.

Not tried: a frontend's loops still reach their own node through a socket, each with a subscription for every worker and stream.
