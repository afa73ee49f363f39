# A backup omits the headers that are only in `replacements`

**Found by** a [model tester](../../reviews/download-coverage-and-header-pages.md), and explained by [a second one](../../reviews/last-fixes-of-the-round.md).

**How it showed.** A holder had run with an unreadable last page in its header file. Each later backup lacked 13 headers and reported itself incomplete, also after a restart with a readable page. A backup waited about 24 s if the newest header was among them.

**Cause.** The node writes nothing into such a page, so the headers that belong there are only in `headers/replacements`. A backup does not copy that file, and its inventory and `wait_for_certified_headers()` read only the segments.

**Fix.** None was tried. Version 0.3.0 did not start with the first observed fault, the last pages of both header files. The backup reports the missing headers. In three restores of the whole cluster from such a backup, the checked payments kept their heights and the audit passed. Back up another holder, or replace this one's disk.

**Test.** `test_backup_has_the_headers_of_an_unreadable_page` is an expected failure.
