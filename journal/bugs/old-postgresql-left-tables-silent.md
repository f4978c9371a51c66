# On older minor versions of PostgreSQL, most tables of a busy database stayed silent

**Found by** an independent test.

**How it showed.** On 17.4, a source was added while ten connections wrote. Six of ten tables got their copy and then no change, while all were shown as live.

**Cause.** A bug of PostgreSQL. A sender that decodes a transaction which spans a table's publication caches "not published", and keeps that.

**Fix.** A source refuses servers before 14.19, 15.14, 16.10 and 17.6, and names the version to install. The releases just before those have a first fix that needed a correction. A source of 0.7.0 on such a server notes a copy of every table in its checkpoint, and is `failing` until the server is updated.

Reconnecting is no cure, since a fresh sender that replays the transaction goes silent too. A `SHARE` lock around the publication works, but fails on a busy table or blocks its writers.

**Cost.** The refusal. The database keeps its log while the source waits.

**Test.** `ServerVersionTest`.
