# camt.053 repeated a statement id, and omitted payments to oneself

**Found by** a model tester of payout files.

**How it showed.** Two days without a block had the same `Stmt/Id`, which an importer takes for a duplicate. An applied row that paid its sender had no entry. `--from` one day after `--through` exited with 0.

**Cause.** The id had only heights. A single posting was booked by its net change. The reversed period equals an empty one once its end is exclusive.

**Fix.** A period without a block has its times in the id; all other ids are unchanged. Such a payment has a debit and a credit, as a leg already had. The reversed period is a usage error.

**Test.** `test_camt_statement_books_a_payment_to_the_sender` and `test_camt_statements_of_periods_without_blocks_have_their_own_ids` in `test_corporate_files.py`.

**Cost.** None.
