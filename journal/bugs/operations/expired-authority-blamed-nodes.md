# `diagnose` reported valid certificates as expired

**Found by** a model tester of the operator fixes.

**How it showed.** With an expired `--ca-file`, it advised renewing and restarting every node.

**Cause.** OpenSSL has one error for an expired certificate at any depth of the chain, and the depth was ignored.

**Fix.** A failure above depth 0 names the authority, and is `certificate_untrusted`.

**Test.** `test_expired_authority_is_not_reported_as_an_expired_node`.
