# Cursors, and what "expired" means

**Problem.** A cursor must be at most 48 bytes, sort in stream order as text, point between any two changes, say whether
a hand-off was passed, and be refused by any other feed, stream or cluster.

**Size.** "48 bytes" could mean the binary form or the text. Users store text, so both hold: 36 bytes, 48 characters.
Getting there took three choices.

| Field | Obvious | Chosen |
| --- | --- | --- |
| Cluster and feed | 16 + 4 bytes | One random 48-bit identity for each feed. Two feeds collide once in 2.8 × 10^14. |
| Hand-off passed | A flag | The sequence field of the point after a stamp's last change: 0 before, 1 after. It then sorts correctly. |
| Layout version | 4 bytes | None. The stamp says which layout governs. |

Base64's alphabet does not sort, so the text uses the same 64 characters in ASCII order. The version byte is 0x31, because
1 would make every cursor start with a dash and look like an option.

**Earliest.** The first idea was a position before everything, which never expires. But shards trim at different stamps.
The first change that such a reader got could lie below another shard's trim, so its first cursor would be expired
already. "Earliest" is therefore looked up: the highest trimmed stamp of the reader's partitions.

**Expiry and moves.** A merger whose node has not heard of a move reads the old partitions. If one that moved away has
since been trimmed, it would report an expiry that is false. It now asks for the newest catalog before it believes an
expiry. The price is that while the catalog is down, an expired cursor gets a retry hint instead of its error.

**A known inexactness.** Trimming is recorded for each partition. A prefix feed's cursor therefore also expires when a
trimmed change after it belongs to another prefix in the same partition. Recording it for each prefix would need state
for feeds that do not exist yet.
