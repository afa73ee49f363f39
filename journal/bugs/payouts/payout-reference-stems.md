# Revised references are compared by their stems

**Found by** model testers of the clients and of the payouts.

**Symptom.** With another amount, `Corrected INV-1` was paid after `INV-1 v2`, `Rev 2` after `Rev. 1`, `v2 corrected` after `v1 corrected`, and `Corrected ( INV-1 )` after `INV-1`.
Another recipient's `Room R13` was refused after `Room R12`.

**Cause.** The cache had a fingerprint of each paid reference's bytes, so a row had to enumerate every spelling that it might revise.

**Fix.** The fingerprint now covers the reference's [stem](../../../docs/use/payouts.md), and both sides are reduced by one function. Words in any language around a
recipient's paid identifier count too, without a list. The cache is rebuilt once.

**Why a list of markers stays.** `A-7 v2` after `A-7 v1` is a revision, and `A-7 W2` after `A-7 W1` the next week's wage. `A-7 corrected` after `A-7 new` and `A-7 February` after `A-7 January` have
one form too. Only the word separates them.

**Tests.** Three `test_revision_with_*` and two `test_*serial_number*` in `test_payout_identity.py` fail without the fix. `ReferenceRevision.*` now checks pairs of references instead of lists of candidates.

**Cost.** A new payout scans the compared payments once more, also without markers. `INV-1 balance` after `INV-1` to one recipient needs `--allow-repeats` or `--after`, as does its `2027-R02` after `2027-R01`,
which has the bytes of a revision.

| Dry run of a million rows, once each on a busy machine | Before | After |
|---|---|---|
| `INV-n` | 2.8 s | 4.6 s |
| `INV-n v2` | 9.0 s | 4.1 s |
| `INV-n (Rev 12)`, which is hashed | 66 s | 32 s |

**Open.** A paid reference of over 16 bytes is a hash on the ledger, and has no stem. A row with a marker therefore hashes its stem with 144 spellings of common markers, for its own recipient.
`AnotherMarkerReplacesThatOfAHashedReference` fails without that. A dry run of 100,000 marked rows took 7.3 and 8.5 s instead of 1.2 and 1.3 s on a busy machine.
No list is complete, and hashing it for rows without a marker would slow every ordinary payroll, so
`FindsAnUncommonOrRemovedMarkerOfAHashedReference` is an expected failure. A full fix needs the stem in the signed bytes, which would change the references of all clients.
