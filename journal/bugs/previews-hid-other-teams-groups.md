# Previews said that no group was hurt when other teams' were

**Found by** an independent test on real processes.

**How it showed.** A table's own admin was told "No group reads it."

**Cause.** The lists are cut down to what the token may see, and nothing said so.

**Fix.** Each such preview says that it leaves other owners' groups out, and its JSON has `groups_hidden`. It does not count them, which would tell a token about teams that it may not see.

**Cost.** One more request for a preview.

**Test.** `NativeSecurityTest.aPreviewSaysThatItLeavesOutOtherOwnersGroups`.
