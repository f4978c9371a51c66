# One byte with no Unicode form stopped a source for good

**Found by.** An independent test.

**How it showed.** A WIN1252 database held the byte 0x9d for a moment. No change of any table came again.

**Cause.** The server converted each value to UTF-8, and failed at the same place of its log each time.

**Fix.** Unless the database is in UTF8 or LATIN1, the slot and the copies send text as it is stored. Braid asks the server once for each character, so all text that converted before is the same, and gives the other bytes stand-ins that it can turn back for a key.

**Cost.** Copies of such databases travel as Base64.

**Test.** `OneTablesTroubleTest.bytesWithNoUnicodeFormArriveAlikeLiveAndCopied`.
