# One expired certificate prevented any diagnosis over HTTPS

**Found by** a model tester of the operator's tools.

**How it showed.** `diagnose` with five URLs failed with `certificate_untrusted`, and did not name the expiry.

**Cause.** Any failed verification ended the command, and the error lacked OpenSSL's reason.

**Fix.** `diagnose` reports the certificate as a finding, and examines the other nodes. Commands that act on the reports still refuse, and name the reason.

**Test.** `test_failed_verification_is_a_finding`.
