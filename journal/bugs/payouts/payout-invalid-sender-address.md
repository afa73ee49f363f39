# A payout ignored a mistyped address in a sender column

**Found by** a model tester of the clients.

**Symptom.** With `--from 90`, a dry run accepted `pl-0000000042-1136` in a column `from`, although it refuses the valid address of wallet 42.

**Cause.** Each field that is no valid wallet counted as the payer's name.

**Fix.** A field with the form of an address and an incorrect checksum or length is refused with `address_invalid`. `PL-2027-001` is still text.

**Test.** `PayoutFile.RefusesAnInvalidAddressOfTheSender`.
