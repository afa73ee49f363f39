// Usage: sign_transactions CHAIN_ID WALLET_SEED_FILE. Reads a batch request from standard input, and writes it with
// each transaction signed by its sender's development key. So is each of its cosignatures that is all zeros.

#include <iostream>

#include "api/batch_json.hpp"
#include "chain/json_codec.hpp"
#include "client/development_keys.hpp"
#include "files/key_file.hpp"

int main(int argument_count, char** arguments) try {
  using namespace proofledger;
  if (argument_count != 3) return 2;
  const Hash chain_id = read_json<Hash>(boost::json::value(arguments[1]), "CHAIN_ID").value();
  const KeySeed wallet_seed = read_key_file(arguments[2]).value();
  const std::string text(std::istreambuf_iterator<char>(std::cin), {});
  std::vector<Transaction> transactions = parse_batch_json(text).value();
  for (Transaction& transaction : transactions) {
    const Operation unsigned_operation = transaction.operation;
    for (const Cosignature& entry : get_cosignatures(unsigned_operation)) {
      if (entry.signature != Signature()) continue;
      cosign_transaction(transaction, chain_id, entry.account_id,
                         SigningKey(derive_development_key(wallet_seed, entry.account_id)));
    }
    sign_transaction(transaction, chain_id, SigningKey(derive_development_key(wallet_seed, transaction.sender)));
  }
  std::cout << format_batch_json(transactions);
  return 0;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
