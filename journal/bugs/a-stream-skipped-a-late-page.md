# A stream skipped a page on which its reader had timed out

**Found by** a model testing the clients.

**How it showed.** A reader bounded its wait with `pages.next().orTimeout(...)`, and called `next()` again after a timeout. A search of 20,000 items
ended normally after about 15,300, and an export after about 15,800.

**Cause.** `PageQueue` took the page off its queue, and ignored that the future was complete already.

**Fix.** No page is offered to a future that is done, and `next()` replaces such a future. A timeout can still win the race on another thread. Putting
the page back when `complete` returns false would be too late, since `complete` may first run the timeout's dependents, which ask for the next page.
So `next()` itself checks whether the last future holds the page that it was offered, and gives that page again if not.

**Cost.** A stream keeps its last page until the next call.

**Test.** `StreamTest.aPageThatItsReaderGaveUpOnComesWithTheNextCall`.
