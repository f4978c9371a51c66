# An HTTP connection without a token stayed for good if it stopped reading

Found by a tester. It asked for the OpenAPI file 120 times and read nothing. After 140 s the node still had its socket, though the limit is 120 s.

**Cause.** The deadline was cancelled when a request was whole, and set again only once the socket had taken the answer.

**Fix.** A stranger's deadline runs from its last whole request, and ends the connection unless it has shown a token by then.

**Cost.** None.

**Test.** `PlacesTest.aStrangerThatTakesNoAnswersIsClosedInTime`.
