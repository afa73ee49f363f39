# Two forms of a revised reference were not recognized

**Found by** a model tester of the payouts, by reading. A second one reproduced both: the invoice was paid twice.

**Cause.** A reference of over 16 bytes is hashed, so its earlier spellings are enumerated. Those with another marker omitted the punctuation around
the original, as in `#2027-0123 Hosting v2`. Those with a lower leading version had only the row's own case.

**Fix.** The adjoining punctuation and the case variants are enumerated too. A colon may follow a leading version before a bare number, as in
`Rev 2: #1002` (`FindsTheOriginalOfALeadingOrMinorVersion`). The open forms are in the README's known issues.

**Tests.** `ReplacedMarkerKeepsThePunctuationOfTheOriginal`, `CaseOfALeadingVersionDoesNotMatter`.

**Kept.** The second tester also showed what the recent rules cost. `Rev 02/2027 share` is refused after `Rev 01/2027 share`, and `100,2 TOP-UPS` as a split
amount. Each has the form of a row that was paid wrongly before, so the refusals stay. `12,50 EUR#1002` and `1,250元整` still pay only the first part; a
further rule was not attempted, because it would refuse more ordinary rows. All four are in expected failures.
On a loaded machine, a dry run of 200,000 rows with a marker word took 26 to 29 s, against about 1 s without one.
