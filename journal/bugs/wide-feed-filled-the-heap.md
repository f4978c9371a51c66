# Showing a wide feed ended a small node

**Found by** an independent test of limits.

**How it showed.** One HTTP request for a feed of 1,000 tables and 4,096 streams exhausted a heap of 256 MB.

**Cause.** The answer, of four million entries, was built whole.

**Fix.** `FeedAnswer` sends it in parts, as its socket takes them.

**Cost.** A large answer is chunked.

**Test.** `LongestListingsTest`.

**Left.** `braid feed show` builds it whole in its own process.
