# Recorded histories after the last protocol change

A model tester's own checker, with about 80 checks, ran again at `d67ebffe`: three histories of 200 to 240 s, with lying members, with pruning and disk faults, and
with restores and rollbacks. No check of a payment, receipt or read failed. Two others failed once each.

- A node exited on an injected full disk, which is [fixed](../bugs/storage/full-disk-while-handovers-open.md).
- One of 79 backups of ready holders reported `complete: false`, because it lacked block 173 of 180. It began 7 s after a rollback of disk images, and 8 s
  after the recovery of a restored cluster. That was not reproduced or traced.
