# Sources ran one node after another out of memory

**Found by** two independent tests.

**How it showed.** With heaps of 768 MB, a bulk update of rows of 100 KB ended the source's node, and then its successor. So did 30 sources that copied large rows at once.

**Cause.** A window kept whole rows and was bounded in keys. Fetches, chunks and write buffers had bounds for each source, and none for the node.

**Fix.** A node's sources share one `HeapShare`, in four parts: chunks, large messages of the slot, what windows and rereads keep, and unsaved writes. A message is reserved by its header, before the driver allocates it. A chunk reserves the most that it can take, and gives the rest back once it is read. A window without room leaves the row to its reread, and rereads without room become a copy. No window opens before the barrier is known.

**Cost.** On small heaps only one or two sources of a node read a chunk at a time.

**Test.** `SourceMemoryTest`.
