# A comment in the file of accepted tokens revived a revoked one

**Found by** a tester of the operator's tools. A byte order mark hid the first name, and the line `# leaver` accepted that token.

**Cause.** The file was split on white space, and no word was checked.

**Fix.** The mark and comments are skipped. A file with a word that names no token accepts nothing, and stays. The node logs the word's number, since the word may be a secret.

**Cost.** A list with a token that the restore has lost must be corrected.

**Test.** `SuspendedTokensTest.aByteOrderMarkHidesNoNameAndACommentAcceptsNone` and `aFileWithAWordThatNamesNoTokenAcceptsNone`.
