# A repair whose sync failed counted as sound after a restart

**Found by** a review.

**How it showed.** In the simulation: the sync of a repair fails, and the node stops and starts again. The mended pages are still
in the page cache, so the file reads as sound, but they never reach the disk. After a power cut the old damage is back, unknown to anyone.

**Cause.** What a node knew of damage was only in its memory.

**Fix.** A repair first makes an empty file, `repairing.` and the history file's name, and deletes it after its sync. A start that finds one
counts that file as damaged. The new repair writes every part again, also those that read as sound.

**Cost.** One more file while a repair lasts. A disk that cannot make even an empty file puts off repairs.

**Test.** `MendingTest.aRepairWhoseSyncFailedIsMadeAgain`.
