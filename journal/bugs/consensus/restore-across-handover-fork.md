# A whole-cluster restore forked although a later member had every block

Found by a model tester of the operator's tools, in 0.2.0.

**Symptom.** All holders were restored from backups that predated a membership change, and the member that the change had added kept its
disk and ran. The recovery replaced final blocks, one nonce got two valid receipts, and `diagnose` and `audit` passed.

**Cause.** The restored holders refused the new member's key. The only link without keys, the bootstrap link, carried hand-overs only to
the node that dialled. `diagnose` compared no headers or epochs, and `audit` skipped nodes that were not serving.

**Fix.**

- The bootstrap link carries hand-overs both ways. A client may send one batch for each status that it got, and at most four such batches wait.
- After epoch 0, a holder without finality and without a link to some holder keeps dialling. Otherwise two added holders, which have a
  link to each other, would wait 15 s between attempts.
- Delivery takes seconds, and `cluster recover` could be faster. So a draft also reads `/v1/status` of the cluster's nodes, or of
  `--status-urls`, and must cover what each has stored. Without such URLs, a draft without witnesses surveys for its whole 20 s.
- `diagnose` has the findings `headers_conflict` and `epoch_ahead`. `audit` compares the headers and epochs of every node that answers.

Accepting hand-overs from clients adds a hazard. After a recovery that lost a hand-over, anyone with an old receipt file could send it,
and every node would abort on the conflict. A node therefore rejects a hand-over that a certificate of higher rank contradicts.

**Tests.** `tests/cluster/test_restore_across_handover.py` and `test_fork_detection.py`.

**Cost.** The peer protocol changes. `diagnose` sends one more request to each node, and one for each distinct height. On several hosts,
`cluster recover` without witnesses takes the whole survey period.
