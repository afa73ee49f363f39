# The title `Amounts in USD 10` passed

**Found by** a model tester of the [fixes to titles](../../reviews/fixes-of-testers.md), in a dry run.

**Cause.** Every number was neutral unless it resembled a scale of three digits or followed `in`. That was still a list of what to refuse.

**Fix.** A number must now also be a date, a year or a time; the declared total; labelled as a total; or a cell of its own in a line that cannot make it a unit. Any other needs `--ignore-text`. No word was added.

**A wrong guess.** The first version refused the total in `Salaries paid in March,,5`, so an acknowledged footer would have needed a new option each month. An existing test showed it, and the declared total now passes.

**Tests.** `NumberThatIsNoDateOrTotalIsRefused` and `test_control_values_of_a_misread_file_do_not_confirm_it` fail without the fix.

**Cost.** `Payroll 7`, and a subtotal beside `Payments in USD`, need `--ignore-text`.

**The tests of that option** had never been seen to fail. With the option disabled, `IgnoredTextAcknowledgesOnlyItsOwnLine` and `test_option_in_the_message_acknowledges_a_title` failed. With any ignored text acknowledging all lines, the first failed.
The first change is now the mutation `ignored-text-is-acknowledged`.
