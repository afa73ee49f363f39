# `add-ids` wrote ids that a payout refused

**Found by** a model tester of the payout files.

**How it showed.** The prefix `2027-01` gave `2027-01-1`, and `api-` gave `api-1`. The copy, which must never be numbered again, could not be paid. The second prefix worked in 0.3.0.

**Cause.** `add-ids` checked its prefix against all rules of ids but that for dates.

**Fix.** It checks each id that it writes, and fails with a usage error.

**Test.** `NumberedCopyHasTheSamePayments` in `payout_file_test.cpp`.
