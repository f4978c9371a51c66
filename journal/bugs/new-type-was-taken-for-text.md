# With a synchronous standby, a new type's values came as text

**Found by** an independent test.

**How it showed.** A migration made a domain and filled a column of it. Its values came as `"7"` until the next reconnect, and as `7` after it. With such a key, deleted rows stayed.

**Cause.** The slot sends a commit before other sessions see it. The look-up of the type found nothing, took the type for dropped, and kept that answer.

**Fix.** After a miss the source waits until a snapshot sees the transaction, and asks again. A domain that really was dropped gets the form of the built-in type that pgoutput names for it. A dropped array of an enum is still text.

**Cost.** Live changes wait for the standby at a new type's first value.

**Test.** `LateTypesTest`.
