# `diagnose` called an honest leader's key stolen

**Found by** a model tester of the upgrades, once, at a load average of about 500. One producer started view 9 on base 1896, and the six others on 1898. It rejected the leader's proposals, and listed the leader as faulty.

**Causes.**
- A leader sends another Join when a validator has a higher lock, and validators sign both. Every collector adopted and spread the first quorum that it saw, so one view could have two certificates.
- Every rejected proposal counted as proof of a faulty leader. Three checks depend on the rejecting node: the base of its view certificate, the headers and custody that it has verified, and a conflict with its final headers.

**Fix.** Only a rejection that follows from the signed proposal alone, or two proposals for one rank, makes a leader faulty. After any other, the producer just requests a view change.
A collector sends its view certificate to the leader, and only the leader's choice spreads. A lying collector can still spread another one, which costs a view.

Letting a node hold two certificates of one view was rejected: a validator could then vote on two bases in one view, which the model does not cover.

**Tests.** `CertificateOfAnotherJoinDoesNotMakeTheLeaderFaulty` and `BlocksThatAProducerCannotVerifyDoNotMakeTheLeaderFaulty` failed without the fix. `OnlyTheLeaderSelectsTheViewCertificate` covers the collectors.
Every simulated cluster now checks five times a second that no honest producer lists an honest one.

**Cost.** Other sites start a view up to one round trip later, still before its first proposal arrives. A leader that omits an extension, or proposes on another base, is replaced but no longer listed. No format changes.
