# The clients of 0.3.0 and 0.4.0, under faults

A model tester of the clients and connectors, who wrote none of them, had about 50 minutes on real processes.

**Recorded runs.** In 10 runs, the SDK, the commands and the Python package of both releases paid, cancelled, reserved, changed keys and signers, and paid wallets directly after their opening.
Nine had faults: killed, paused and restarted producers and replicas, halts, tokens that were replaced every few seconds, or proxies that dropped, delayed and repeated requests. Three switched releases, and five restored a backup, one of them to before the switch.
The 25,825 recorded results, the proven balances, and seven streams in each run (SDK, Python, webhook and events) matched the final ledger.
One run had false alarms, because the harness retried a reserve with another duration. A further run, which halted, was discarded: it had restarted nodes without installing release 0.3, and its repeat with that release passed.

**Stored files of 0.3.0.** After the switch, 34 results files with unusual ids and references continued, and so did an approval, a draft, an `open-file`, a balance proof, a reservation's receipt and a pending key recovery.
`check_upgrade.py` passed its 3 tests from 0.2.1, with the store export.

**Single cases that held.** Six subscriptions with a registrar's token had all 1,585 outcomes through 14 faults. Payouts paid 9,000 wallets directly after their opening. Old keys, receipts and cursors were read past pruning producers.
Both SDKs captured with governance's approval during a suspension.

| Found, in cases written from the code | State |
|---|---|
| [`transfer` reported `rejected` for an applied payment](../bugs/commands/rejected-after-a-retryable-refusal.md) | Fixed |
| During a suspension, a leg of a capture of 0.01 emptied a wallet whose key rotation was lost | Fixed meanwhile by the [approvals](../decisions/ledger/approvals-during-a-suspension.md); the case now holds |
| [A registrar's token could not repeat a payout to a lost wallet](../bugs/api/registrar-token-waits-for-a-lost-wallet.md) | Fixed |
| [The suspension counted as a compliance authority](../bugs/commands/suspension-counted-as-an-authority.md) | Fixed |
| `export balances` of 0.3.0 cannot decode the blocks of 0.4.0, like its `audit` | Needs the new command |

**Not tried.** The explorer was only read. No run had workbooks, pain.001, TLS, quotas or a lying node.
