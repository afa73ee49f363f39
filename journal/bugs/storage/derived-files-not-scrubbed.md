# A corrupt derived file made every backup incomplete

**Found by** a model tester, who saw it once with `rules-heights`. A model developer reproduced it on real processes, also with `timestamps` and
`unprovable-heights`.

**Cause.** A holder wrote each file only when the value in its memory changed, and never read it after the start.

**Fix.** The periodic checks compare the files with memory. `rules-heights` and `unprovable-heights` are written again, and an invalid
`timestamps`, which only shortens a start, is removed.

**Tests.** Both cases of `test_derived_files.py`, which failed without the fix.
