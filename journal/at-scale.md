# Release 0.7.0 on separate servers

## The questions

One machine has no network between its nodes, one disk, and 32 cores for servers and clients together, so 48 nodes on it fall behind at about 2 million writes a second.

**On 48 servers of two cores:**

1. Do the measured tick and one log for each replica set shorten Tidewell's wait there, beside 0.6.1 and the bare floor?
2. Does a cluster that was founded as three take up 45 more servers evenly, hold 5,400,000 writes a second, and where is its ceiling?
3. What do a loss of power, a pause, and a zone's cut and return cost at 3,000,000 writes a second?
