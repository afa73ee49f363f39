# An invalid token registry later ended a running producer

**Found by** a model tester of the operator's tools, in 0.2.0. A producer that had kept its earlier tokens exited with
`token_registry_invalid` when it resumed from a full disk, or when a membership change edited its address.

**Cause.** Both events create a new node inside the process. Each node had its own watcher, whose first load had to succeed.

**Fix.** The last valid policy belongs to the process. After an abort on a full disk the program executes itself again and loses that
policy. A marker in its environment then lets it resume without tokens until the registry is repaired.

Both variants of the tester's script pass. `membership sign` now refuses to move all five holders at once, so the copy of the script moved one.

**Tests.** `test_earlier_tokens_survive_a_change_of_the_producer_address` and `test_producer_resumes_after_an_abort_on_a_full_disk`.

**Cost.** None.
