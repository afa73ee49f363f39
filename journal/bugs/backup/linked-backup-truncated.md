# `backup --previous` truncated the earlier backup

**Found by** a model tester of the operator's tools, from the code; a model tester of the storage fixes reproduced it. It killed a holder during the sync of a block, and backed it up with 0.3.0 and then with `--previous`.
In 3 of 3 tries the first backup then failed as `backup_damaged`. It stayed intact after a clean stop.

**Cause.** The removal of later blocks rewrote the copy in place. It assumed that a file with such a block had just changed, and so was no link. That ended when unlisted blocks began to count as later ones.

**Fix.** A file with another hard link is replaced by a copy before records are removed from it.

**Test.** `CertifiedEndTest.RemovalOfLaterBlocksChangesNoLinkedFile` failed without the fix. With it, the tester's backups stay intact.

**Cost.** In that case one block file is copied, without the limit of `--rate`.
