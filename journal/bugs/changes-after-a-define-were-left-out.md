# Changes after a `define` were left out, and nothing said so

**Found by** `SourceModelTest`.

**How it showed.** A source was paused or crashed after it had saved the `define` that ends a suspension, and before the checkpoint. The next run left the table's single changes out, and wrote a second `define` with no `suspend` before it. A first copy had the same gap, and a new table an announced one.

**Cause.** The next run went on from a checkpoint in which the table was not captured, and could not tell that readers had been told otherwise.

**Fix.** The checkpoint at the marker is saved first, and names the tables whose definitions are owed, with their positions. Whoever starts from it hands them on, and the sink drops those that it has. To capture the table first and define it at the next marker would have put rows before their table is made. A second `suspend` would have announced the gap, but kept it.

**Cost.** One more saved checkpoint at each marker at which a table's capture begins. It has a further JSON field, which 0.7.0 skips.

**Test.** `LostDefineTest`.
