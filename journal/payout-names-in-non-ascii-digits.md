# Two payout names in non-ASCII digits were one name

**Found by.** A model tester of the clients.

**Symptom.** After `--name ۱۴۰۵/۱/۱۱`, the same file with `--name ۱۴۰۵/۱۱/۱` exited with 0 and `is_already_paid`.

**Cause.** Normalization kept a separator only between ASCII digits.

**Failed attempt.** A separator was kept between any two Unicode numerals. A model tester of the payouts showed that version 0.2.0 then
missed the key of every such name, even `۱۴۰۵/۱۰`, and paid the file again. A second payment cannot be undone and an omitted one can, so the change was reverted.

**Open.** A fix needs a second hash of the name in the log. `DifferentlyGroupedNonAsciiDigitsAreDistinct` has the expected failure,
and `NormalizationIsFixed` holds the key of version 0.2.0.
