# Two or three unreadable pages of the header store stopped every start

**Found by** a [model tester](../../reviews/unreadable-headers-and-full-disks.md), and by reading the code.

**How it showed.** A node exited at each start if the first pages of its newest header file and certificate file were unreadable, or their last pages and `replacements`.

**Cause.** The scan for the stored final height threw when it had no record to rely on.

**Fix.** That height needs only an upper bound, and the size of the header file gives one. Files without a readable identity count as unreadable to their end. Without `replacements`, the bound is the last header that begins in the file's last page.

**Test.** `BadSectorsAtTheStartOfBothFilesAreNotFatal` and `BadSectorsAtTheEndOfBothFilesAndInTheReplacementsHideNoFinalHeight` failed before the fix, as does the cluster test `test_first_pages_of_headers_and_certificates`.

**Cost.** With all three unreadable, `stored_final_height` can be up to a page of headers too high. The node then waits for that height, and a recovery that surveys it can lock no lower one.

**Not changed.** Beyond 1,024 unreadable headers the oldest replacements are dropped, and fetched again. The file is in memory and is rewritten whole, so the bound protects both. Lifting it needs a file for each segment, which is a new format.
