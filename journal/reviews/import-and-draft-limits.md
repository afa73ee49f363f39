# Review of the limits on imports and old drafts

**By** a model reviewer who wrote none of the arguments. It tried to refute each with the sources of 0.1.0 (`f0f3f5e`) and 0.2.1 (`f3f82d1e`), by looking for
any stored value in which the two histories differ. It ran no old program.

| Argument | Attempted refutation | Verdict |
|---|---|---|
| [Which file a payout ran](../decisions/clients/import-matching.md#what-no-import-can-know) | The results file of 0.2.1 has each row's nonce. But its other columns are equal for both months, and it does not name its input, so pairing the two files is again the owner's statement. The log's identity can also cover further columns, such as a period. | Holds for files that are equal in everything that the log hashed. For others, the information exists, and the import asks for the time instead of computing old identities. That is a refusal, and no wrong answer unless the owner's statement is false. |
| Who used a reserved nonce of 0.1.0 | The store might keep an expiry height or a transaction hash. Its `Reservation` has only `operation` and `nonce`, and two stores start at the same `nonceMin`. | Holds |
| The key of a payment with neither a derived reference nor a tag | The nonce might depend on the key. It is a counter of the store. | Holds. That equal requests are not refused is a choice: it would block a recurring payment under every key. |
| A status finds only a derived reference, since it has no operation | The key alone determines the tag, and the import knows the tag of each payment. | **Did not hold.** A paid key showed as unused, and its cancellation succeeded. Both now use a record of the tag. |
| Only clients can recognize an unmatched key, since the ledger never sees one | An HTTP look-up by `key` does see it. | **Did not hold** for look-ups, which now find the records. It holds for submissions and look-ups by `id`. |
| [Byte-identical drafts](../decisions/clients/client-idempotency-keys.md#the-attempt-id-moved-into-the-transaction) | A draft of 0.2.1 might have a creation time. It has only the format version, `chain_id` and the transaction. A path or inode proves nothing, because signers exchange copies. | Holds. It needs the caller's own reference, one nonce of 2^22, and one expiry height despite a jitter of 256. Its test covered only different heights, and now also submits a copy. |

One limit was not stated: the repeat of a tagged key with other fields pays, where a matched key gets `idempotency_conflict`. Its 16 bits cannot tell it from a new key with the same tag,
so it is now in [the promises](../../docs/reference/promises.md#payments-of-earlier-versions).
