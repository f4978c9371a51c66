# A stream that a recovered catalog has lost gets NOT_FOUND

Found by a tester. The manual says `CURSOR_UNSAFE`. Nothing is skipped. **Open,** and no fix was tried yet.

**Cause.** The check is on the node, and the library's `Opener` refuses a stream that its feed lacks before it subscribes.

**Test.** `lost-stream-not-found`, which is expected to fail.
