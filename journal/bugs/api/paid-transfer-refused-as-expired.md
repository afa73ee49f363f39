# A lagging producer refused a paid transfer as expired

Found by a model tester of the recorded history.

A payment had two signatures for one nonce, of which one had expired. The other got its receipt while a producer was paused for under
2 s. That producer then refused the expired bytes permanently, instead of returning the receipt.

`expired`, `invalid_fields` and `not_authorized` are right only if the nonce is unused, but admission confirmed that its state was
current only before `wrong_key` and `unknown_sender`. It now confirms before every permanent refusal that follows from the state.

Test: `CurrentStateTest.LaggingProducerAnswersExpiredOrInvalidBytesWithTheReceiptOfTheirNonce`.

Cost: these refusals take a round trip between producers, and become `not_ready` without a read quorum.

By reading, one narrow case remains, which has not been reproduced. A producer admits bytes that are valid at its own height, then
finalizes a block that skips them, and refuses them without a confirmation, although a later final block has used the nonce.
