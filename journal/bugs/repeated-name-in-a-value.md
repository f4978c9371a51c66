# A JSON value in which a name repeated was refused

**Found by.** A tester.

**How it showed.** `{"key": "k", "value": {"tag": "a", "tag": "b"}}` got `INVALID_ARGUMENT`, though other JSON is to be saved as
written.

**Cause.** The parser's check for repeated names stayed on inside a value.

**Fix.** Only a change's own fields and its headers are checked for repeats.

**Cost.** None.

**Test.** `ChangeLinesTest.aValueInWhichANameRepeatsIsSavedAsWritten`.
