# Two forms of a revised reference were not recognized

**Found by** a model tester of the payouts, by reading. A second one reproduced both: the invoice was paid twice.

**Cause.** A reference of over 16 bytes is hashed, so its earlier spellings are enumerated. Those with another marker omitted the punctuation around
the original, as in `#2027-0123 Hosting v2`. Those with a lower leading version had only the row's own case.

**Fix.** The adjoining punctuation and the case variants are enumerated too. The open forms are in the README's known issues.

**Tests.** `ReplacedMarkerKeepsThePunctuationOfTheOriginal`, `CaseOfALeadingVersionDoesNotMatter`.
