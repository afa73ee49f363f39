# A payer can learn that a recipient is frozen

A model tester of the client interfaces suspected a leak: `recipient_frozen` tells a scoped token about an account outside its scope.

It is the outcome of the token's own transfer, which its receipt proves, like `unknown_recipient` and `currency_mismatch`. A producer cannot
withhold it without making the receipt unverifiable. The code is unchanged. The list of what a scoped token can learn had omitted it, and now has it.
