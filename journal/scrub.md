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

The price is reading three times what a busy node stores: about 3 MB/s on Tidewell (computed). `ScrubTest` damages new files under either limit.
