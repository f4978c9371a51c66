# In an outage, an HTTP worker's full pages wait if its backlog spans resizes

**Found by** a tester. It is **open**.

**How it showed.** With two of six nodes dead, each full page from the twentieth on took 2 s. Without resizes only two pages were slow. Nothing was lost.

**Cause.** Not traced. By reading, a silent stream is remembered by its checkpoint, which moves with each page if its old changes are readable. That would explain one of the seconds.

**Fix.** There was no time to try one.

**Test.** `testing/known-issues/cases/pages-wait-in-an-outage-after-resizes.py`.
