# One sequence of nonces for each deal

**Problem.** Only a default draft took its nonce from the deal. Direct commands, `--from` and `--nonce` did not, and four searches of the history with
their own exceptions tried to connect them. Model testers found a double payment in each exception, and no search stops two signed transactions.

**Decision.** The commands sign a deal only for its lowest debited wallet or its issuer, and only for a nonce of the sequence that its sorted legs and
reference determine. A later nonce needs receipts for all earlier ones; a signer that cannot read them confirms it. The ledger's nonce rule does the rest.
The derivation is unchanged, so open default drafts stay valid. One search remains, for what earlier versions, the SDK and other issuers applied.

| Rejected | Why |
|---|---|
| A cosigner consumes the nonce too | The only complete fix for two issuers. But every client, index and payout relies on a used nonce having a receipt of that sender, and it needs a new rules version. Not built. |
| The redeemed wallet first claims the deal with a transaction | An offline or read-only signer cannot. |
| Only the lowest issuer may redeem | It disables the other issuers, and a grant changes the lowest. |
| Replace a caller's `--nonce` by the deal's | An attempt of 0.2.0 with that nonce may be in flight, and cancelling the nonce would no longer stop the deal. |
| Allow another sender after a confirmation | That was the previous state. A confirmation that a workflow always needs protects nothing. |

**Tests.** `test_repeated_drafts.py` races signed drafts and direct commands with each sender, issuer, nonce and row order, and repeats deals in the form of
earlier versions.

**Cost.** A deal cannot choose its sender or nonce. A direct one reads a whole statement, and fails without an override if that is incomplete. A wallet has 2^22 nonces
for deals and drafts, which take up to 8,192 leaves of its nonce tree. A fully signed draft of 0.2.0 can still race the deal's own nonce, so the changelog says to settle it first.
