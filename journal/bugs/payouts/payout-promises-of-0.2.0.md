# Where the payout manual promises less than that of 0.2.0

**Found by.** A model reviewer, who compared the two manuals.

| Promise of 0.2.0 | Now | Why not more |
|---|---|---|
| A paid file is `is_already_paid` with any case or separators in its name. | It holds for Unicode case, both normalization forms and one unusual kind of separator. Other spellings, and those of a name of 0.1.0, are refused. | [The recorded keys cannot change](payout-other-name-pays-again.md). `2027-01-15` and `20270115` have different keys, because `1-11` and `11-1` need them. |
| A new name pays every row. | It needs `--after`. | That promise was the double payment. |
| `--skip-paid` counts every equal transfer. | It counts none of another payout, none before the predecessor, and no cosigned leg. Each equal one after the predecessor is refused and named. | [Another payout's payment may be another period's](payout-skip-paid-counts-earlier-retry.md). A cosigned leg is a producers' claim without a receipt that the wallet's token can fetch by nonce, and a success must cite a receipt. |
| The cache may be deleted at any time. | Deleting it never pays twice. The next run may be refused while [blocks are lost](payout-lost-block.md), [with a checkpoint](payout-checkpoint-without-cache.md), or [with one archive](payout-producer-hides-payment.md). | Each refusal replaces a comparison that would be incomplete or unverified. |
| An upgrade pays no payout again. | It holds, [also for unrecorded skips](payout-old-skipped-rows.md). A file that the new version identifies differently is refused, and the error gives the option that selects its payout. | |
| Edited files and mistyped names are detected. | Every mistyped name is, and every edit under `--amend` or a name. | [An unnamed file with two edited fields](payout-two-edited-fields.md) has the bytes of new payments. |
| Other senders take the lowest unused nonce. | The manual says only that they avoid the payout nonces. | It was never true of the SDK or of drafts. |

**Test.** Those of the linked entries, and `test_payout_upgrade.py`.
