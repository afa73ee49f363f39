# A permanently refused `salt_accounts` executed later

Found by model testers of the recorded history and of the API.

A `salt_accounts` whose range ended at an unopened account got `invalid_fields`, which says that the bytes never execute. After one
opening, the same bytes applied.

The ledger skips such a transaction as `invalid_fields`, and admission took that reason for permanent. It now refuses a well-formed
range beyond the account count as `unknown_sender`, which is retryable after an opening, and which clients report instead of retrying.
A reason of its own would read better, but would change the client protocol.

Test: `CurrentStateTest.SaltingOfAnUnopenedAccountIsRefusedAsRetryable`.

Cost: the refusal takes a round trip between producers.
