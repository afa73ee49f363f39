# Drafts, quotas, tokens and the explorer, under faults

A model tester of the clients and connectors, who wrote none of them, had about 40 minutes on real processes.

**Recorded runs.** Three runs had 115 faults: killed, paused and erased producers and replicas, and kills of all of them. Every client had a scoped token with a quota.
Approved pain.001 payouts raced with cancellations, and were killed 476 times. The SDK, over TLS, raced with Python for keys, and with the commands for captures and voids.
All 17,768 recorded results, pain.002 statuses included, agreed with the final 13,219 outcomes or were unresolved. Each camt.053 had exactly the paid rows, and a webhook delivered all 6,085 events in order.
From 2 s after each of 314 revocations, all 1,818 answered reads with its token got 401, although the nodes' files kept the first sealed version.

**Single cases that held.** Ten bulk jobs of the commands, the SDK and a webhook ended right with a quota of 10 a second. In a browser, 62 entries of the explorer had no error with ten scoped tokens.
A replaced sealing key and a lossy restore revived no token; a draft, two receipts, a saved proof and a webhook of the lost blocks were refused.

| Found, in cases written from the code | State |
|---|---|
| [A drafted cancellation had inverted exit codes](../bugs/commands/drafted-cancellation-exit-code.md) | Fixed |
| [A deal reported a cosigner's cancellation as the sender's outcome](../bugs/commands/cosigner-cancellation-as-senders-outcome.md) | Fixed |
| [The repeat of an interrupted revocation left the token valid](../bugs/commands/repeated-revocation-sent-nothing.md) | Fixed |
| [The repeat of a paid correction was `rejected`](../bugs/commands/pruned-correction-reported-as-rejected.md) | Fixed |
| [The example for reconciliation gave wrong verdicts](../bugs/commands/reconciliation-example-verdicts.md) | Fixed |
| A cosigner's own key silently removes the sender's approvals from a draft. The sender's `sign` then fails with `signature_missing`. | Seen once. The manual now gives the order. |
| A Python stream below the pruned height raises `pruned`, as not transient, while no archive answers | Seen; it loses nothing, and is left so |

**Not tried.** Workbooks, imports, earlier releases and lying nodes. No recorded run had a restore or a partition. The tester wrote the fixes, and nobody else has tested them.
