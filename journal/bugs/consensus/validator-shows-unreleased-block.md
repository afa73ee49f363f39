# Validators showed a block with one or two copies as final

**Found by** a model reviewer of the known limits, in 0.3.0. [The earlier fix](receipt-without-three-copies.md) had called it unfixable.

**How it showed.** Three of five holders were erased while the validators voted. No holder gave a receipt, but the validators' `finalized_height` covered the block once a release quorum had its certificate.

**Cause.** A validator shows the height that a release quorum has confirmed, and each holder confirmed its last final header. An erased holder has that header without the block.

**Fix.** A holder confirms its released height, which needs three stored copies. The certificate still forms, and nothing can prevent that.

**Test.** `ErasedSignerTest` now also checks the validators.

**Cost.** A validator's `finalized_height` follows the release instead of the certificate, and it is ready only once a release quorum has released its height. The message is unchanged.
