# How fast the scrub reads

## The problem

The scrub read one window a second on each node, oldest first, and jumped forward with each trim. A node that stored more than that kept it at the trimmed
edge for good. With a retention of 120 s and 30,000 writes a second, all its reads of older files were of files aged 107 to 122 s. So damage was found only
by a reader or a refill, when another replica might be gone.

## Options

| Option | Verdict |
| --- | --- |
| A higher fixed rate | Some load outruns any constant, and a quiet node pays for nothing. |
| Newest first | It checks what is still in the page cache, and never reaches the middle. |
| Stored bytes over half the retention | Right for a limit of time. Under a limit of size, files may live for minutes of a retention of days. |
| Three windows for each one sealed | Needs no clock, and fits both limits: a pass at three times the growth meets the end after half a turnover. It does nothing after a restart without writes. |

The last two are both applied, and the larger counts. The old pace stays as the floor. None of the others was built.

The price is reading three times what a busy node stores. `ScrubTest` damages new files under either limit, and fails with the old pace.

## Wrong guesses

- I took the cost for negligible, from the 1 MB/s of a node among 48. On three nodes, a build with this and the other fixes used 2.91-3.03 server cores against 2.60-2.82.
  Finding one window of the open file read all that file's directories, twice. A hurried step now checks 16 windows for one look, and hurries for a fifth of each second at most.
  [The costs](costs-of-060.md) has the runs before and after; the scrub's share was not measured alone.
- The rest of ten minutes began when a pass ended. Once passes could begin early, a file that had just been checked waited for the pass's remainder and the rest, and `KeptJournalTest` failed.
  Passes now begin ten minutes apart.
