# A body of empty lines was charged as the most changes

Found by the HTTP `FuzzTest`, whose case of a body with only line ends got a closed connection. It came from the fix that reserves memory for a body's changes
before they are parsed.

**Cause.** The reservation counted line ends, so empty lines overfilled a small node's budget. This was inferred from the code; the failure was seen once.

**Fix.** Only lines with text count.

**Cost.** None.

**Test.** That case of `FuzzTest`.
