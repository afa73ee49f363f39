# Comparing stems paid revisions that had been refused

**Found by** a model tester of the payout fixes.

**Symptom.** Since [stems are compared](payout-reference-stems.md), `Corrected R-12` was paid after `R-12`, `New York v2` after another recipient's `New York`, and every revision of a short reference
with a newline. Another recipient's `New fee` was refused after `Fixed fee`.

**Cause.** A row looked up only its own stem, which an added marker can change. A payment's markers were reduced to one flag.

**Fix.** A row looks up each text that it extends, under that text's own stem. Another recipient's payment must have exactly that text's words, or a lower revision number, unless the stem has a number.
The stems of payments, and so the cache, are unchanged. A comparison with the search before stems, on generated pairs, also showed that `給与v2` was paid after `給与`.

**Tests.** `AnAddedMarkerRevisesAnyReferenceOfAnyRecipient`, `AnotherRecipientsMarkerIsReplacedOnlyOnAStemWithANumber` and `ASharedReferenceDoesNotHideAUniqueOneWithItsStem` fail without the fix.

**Cost.** `Corrected Rent` is paid after another recipient's `Rent v2` with another amount, as before stems: it has the form of `New fee` after `Fixed fee`.
The search before stems also took `Rev 1-b` for a revision of `1`; this one does not.
