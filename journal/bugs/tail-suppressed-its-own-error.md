# `tail --join` could end with INTERNAL instead of its error

Found by `NativeSecurityTest.aTailInAGroupSaysThatItsTokenWasRevoked`, which failed once on a busy machine.

**Cause.** Once a commit failed with the error that had ended its worker, leaving could throw the very exception that the reading had. Java then refuses to let it suppress itself.

**Fix.** `tail` throws a copy. The race was not repeated on purpose, so that test shows it only now and then.

**Cost.** None.
