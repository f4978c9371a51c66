# The way back by `go-back` drops the settings and revocations of the side that is kept

**Open.** **Found by** a tester.

**How it showed.** Two nodes had stopped to keep a revocation and a longer retention. After `go-back` their writes were back, but the retention was the other side's, and the token
worked again once all were accepted. The command had said that only the other side's changes are lost.

**Cause.** A recovery of the catalog puts the newest copy in place of the survivor's log, and those nodes had taken the other side's copy before they stopped.

**Not fixed.** Refusing, [as for a table](way-back-deleted-a-table.md), would leave no way back to those writes for the sake of a setting. Merging two catalogs would be a new mechanism.
Tokens are suspended and nothing is trimmed until the operator acts, and the manual says what to repeat.

**Test.** `go-back` [is gone](../salvage.md), and such a recovery is refused. `WayBackTest` checks that.
