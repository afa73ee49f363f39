# A test of the later checks of payout files

A model tester who wrote none of the [previous tester's fixes](payout-files-and-clients.md) read them, and made 47 dry runs against a cluster.

| Tried | Result |
|---|---|
| 14 titles and 11 names of the amount column | [Two forms passed](../bugs/payouts/further-date-and-unit-forms.md). The informal `USD/100`, `amount_k` and `amounteur` still do, like the known `USD mn`. The harmless `Payroll for Unit 100` and `Run x 12` are refused. |
| 9 ids that resemble dates | [Two dates passed](../bugs/payouts/further-date-and-unit-forms.md) |
| 4 ids in a pain.001 | Those that resemble dates are accepted, and a bare number is refused |
| 9 workbooks with small rows and columns, data bars and icons | Refused only if illegible |

The fixes to the draft of `enable-entry-count` and to the prefixes of `add-ids` were only read. In the tests of payout files, the change only added cases.

The same tester then fixed the previous review's leads, which no other tester has tried since: [replaced results](../bugs/payouts/other-output-replaced-results.md), [hidden units](../bugs/payouts/unit-hidden-in-title-cell.md),
[rounded amounts](../bugs/payouts/numbered-copy-had-rounded-amount.md) and [ignored options](../bugs/commands/option-of-another-format-ignored.md).
