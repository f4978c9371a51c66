# Kafka Streams was refused its search in a trimmed changelog

**Found by** checking who searches by time, before refusing more searches. Streams 4.4 does so to restore a windowed store, and its code turns an error into a fatal one. It was not shown with Streams itself.

**Cause.** A search is refused if records from its time on are gone. A changelog's event times can be far older than its retention.

**Fix.** The restoring consumer gets the first kept record wherever it would be given the beginning.

**Test.** `RestoredStateTest`.
