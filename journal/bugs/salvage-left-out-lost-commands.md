# A salvage named no lost retention, drop, erasure or source

**Found by** an independent test on real nodes.

**How it showed.** A recovery of the catalog lost a table's retention, `--keep latest`, a drop and an erasure. The returning nodes deleted their catalog, and `salvage` listed only a lost table.

**Cause.** `LeftOutCatalog` compared three of 46 kinds of record, and passed over the rest.

**Fix.** `CatalogLines` has, for every kind, either its lines or a reason for having none. Two catalogs are compared line by line. `ArchitectureTest` fails for a new kind that is in neither list, and a record of an unknown kind is listed by its key. A drop is listed only of what was made before the histories parted, since ids and names are used again.

**Cost.** None at run time. An erasure keeps only its key's digest, so the line has that.

**Tests.** `LostValuesTest.everyLostCommandIsListedAndNoOther`, `ArchitectureTest`.
