# A backup with a truncated header file was complete

A model tester of the later fixes truncated a stopped producer's newest header file. `backup` reported `complete` with a lower `final_height`.

**Cause.** The certificates of a running node can be ahead of the copied headers, so they counted only if the header file was absent.

**Fix.** They also count if the manifest shows that neither file was changing. If a certificate lacks its header at the start, `backup` waits
until the header appears or both change times can be trusted.

**Test.** `test_truncated_header_file_is_counted`.

**Cost.** Such a backup starts 2 s later. That of a node that crashed between the two writes is not `complete`. No format changed.
