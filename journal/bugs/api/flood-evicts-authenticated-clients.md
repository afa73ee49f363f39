# Connections without a token evicted clients that had one

**Found by** a model that read the documented limits. Tests with a limit of four connections confirmed it, for the client protocol and for HTTP.

**Cause.** The quota knew only addresses and activity. Behind a shared address, a flood so also evicted clients that had shown a token and awaited a receipt.

**Fix.** The quota has two groups. It evicts an unauthenticated connection while those exceed a quarter of the limit, and otherwise an authenticated one, so
that idle token holders lock nobody out.

**Cost.** One more token check for each HTTP request until one passes. A flood can still reduce the authenticated connections to three quarters of the limit.

**Tests.** `FloodFromItsOwnAddressDoesNotEvictAnAuthenticatedClient` and `FloodFromItsOwnAddressDoesNotEvictAnAuthenticatedRequest` fail if no connection
is marked as authenticated.

**Open.** Before its token, a client cannot be told from a flood from the same address, so a bounded server must drop either
(`FloodFromItsOwnAddressDoesNotEvictAClientBeforeItsToken`).

**Not a bug.** Slow HTTP clients keep no connection beyond the timeout: `BytesOfASlowRequestDoNotExtendItsTimeout` and
`ClosesConnectionThatDoesNotReadItsResponse` needed no change.
