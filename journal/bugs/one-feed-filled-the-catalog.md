# One feed took the catalog's reserve

**Found by** an independent test of limits.

**How it showed.** A team's prefix feed brought the catalog to 5.999 MiB, and the admin's changes got `TOO_LARGE`.

**Cause.** The limit of 4 MiB was checked without the new record.

**Fix.** The check counts the draft. The catalog's registers have 8 MiB, so one that is full already has room again.

**Cost.** None measured.

**Test.** `DefinitionsTest`, `LongestListingsTest`.

**Left.** A flood can still fill the queue of the catalog's changes, or the room for measuring groups, and a revocation, seek or drop then gets `OVERLOADED`.
