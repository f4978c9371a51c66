# Replicas that were damaged in different places of the open file did not mend each other

**Found by** a tester.

**How it showed.** Each remaining replica had one bad directory in the open file, in a different window. Nothing was mended, a read
from `earliest` gave none of 24,384 changes, and later writes stopped too.

**Cause.** A replica served a part of the open file only if it could follow all of that file's directories. An ended file without its
summary was of no use to the others either.

**Fix.** A damaged replica describes and serves the windows before its damage. The replica whose damage comes first is therefore always
mended, and can then mend the others. An ended file whose windows reach the next file is served whole without its summary.

**Cost.** An outline has one more field. A damaged source reads the file's directories twice for each part.

**Test.** `MendingTest.replicasThatCannotFollowTheirOpenFileToItsEndMendEachOther`, and the test after it.
