# A node deleted any file named `anchor.*`

**Found by** a review.

**Cause.** It removed its old anchors by that prefix.

**Fix.** It deletes only names of its own two forms.

**Cost.** None.

**Test.** `AnnouncementTest.anOperatorsFileIsNotTakenForAnOldAnchor`.
