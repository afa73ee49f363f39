#pragma once

// A lossless, canonical encoding of a list of transactions that omits repeated keys and the leading zeros of integers.
// Holders exchange and store it; hashes and signatures cover the ordinary encoding. See docs/internals/storage.md.

#include "ledger/transaction.hpp"

namespace proofledger {

void write_packed_transactions(Writer& writer, std::span<const Transaction> transactions);
/// Appends one list to `transactions`.
void read_packed_transactions(Reader& reader, std::vector<Transaction>& transactions);

}  // namespace proofledger
