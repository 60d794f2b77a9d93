# C++'s `for_each_page` skipped a page after its visitor had thrown

**Found by.** A model that read the code.

**How it showed.** A program that called it again got the records 1, 2 and 3, though it had failed to handle 2.

**Cause.** The cursor moved before the visit.

**Fix.** An exception puts it back.

**Test.** `Client.APageWhoseVisitorThrewComesAgain`.
