# The OpenAPI file required a field that the default read leaves out

**Found by** a review of the documents.

**How it showed.** The schema `Change` listed `stream` as required. A followed read of a whole feed or of one partition leaves it out, so a strict
generated client would reject the default read.

**Cause.** 0.4.0 made `stream` optional where it is not certain, and the description was not changed with it.

**Fix.** The field is optional, and its description says when it comes.

**Cost.** None. A client that is generated anew gets an optional field.

**Test.** `SiteTest.aFollowedChangeHasEveryFieldThatTheDescriptionRequires`.
