# `diagnose` called an honest leader's key stolen

**Found by** a model tester of the upgrades, once, at a load average of about 500. One producer started view 9 on base 1896, and the six others on 1898. It rejected the leader's proposals, and listed the leader as faulty.

**Causes.**
- A leader sends another Join when a validator has a higher lock, and validators sign both. Any producer adopted and spread the first quorum that it collected, so one view could have two certificates.
  That producer had just returned to the view that it led, which makes it collect every open ballot. I first blamed the other sites' collectors, but aggregators send them no sums for a Join.
- Every rejected proposal counted as proof of a faulty leader. Three checks depend on the rejecting node: the base of its view certificate, the headers and custody that it has verified, and a conflict with its final headers.

**Fix.** Only a rejection that follows from the signed proposal alone, or two proposals for one rank, makes a leader faulty. After any other, the producer just requests a view change.
Another producer sends its view certificate to the leader, and only the leader's choice spreads. A lying one can still spread another one, which costs a view.

Letting a node hold two certificates of one view was rejected: a validator could then vote on two bases in one view, which the model does not cover.

**Tests.** `CertificateOfAnotherJoinDoesNotMakeTheLeaderFaulty`, `BlocksThatAProducerCannotVerifyDoNotMakeTheLeaderFaulty` and `OnlyTheLeaderSelectsTheViewCertificate` failed without the fix. All three inject messages.
Every simulated cluster now checks five times a second that no honest producer lists an honest one.

**Cost.** A leader that omits an extension, or proposes on another base, is replaced but no longer listed. No format changes.
