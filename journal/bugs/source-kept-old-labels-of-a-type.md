# Renaming an enum's label or altering a composite type left stale rows

**Found by.** A reading of the manual, which asked for a backfill.

**How it showed.** Rows and snapshots kept the old text, with no warning.

**Cause.** Nothing in a table's own catalog rows or in the log shows it.

**Fix.** A table's stamps have a digest of the labels and attributes in its types, through domains, arrays and ranges. The copy waits for the transactions that were open, whose rows still come with the old text.

**Cost.** Adding a label, or a column of such a type, copies too: a label that was added and then renamed looks the same.

**Test.** `AlteredTypesTest`.
