#pragma once

// The files of --keys. docs/use/import.md has their columns.

#include "csv/row_errors.hpp"
#include "import/key_matches.hpp"

namespace proofledger {

struct KeyRow {
  std::string key;
  /// In the list of the files.
  size_t file_index = 0;
  uint64_t line_number = 0;
  std::optional<Nonce> nonce;
  std::optional<AccountId> sender;
  std::optional<ClientReference> reference;
  /// In format 1, without cosignatures. If it is set, another transaction may have used `nonce`.
  std::optional<Bytes> operation;
  std::optional<KeyTag> key_tag;
};

struct KeyList {
  std::vector<std::filesystem::path> files;
  std::map<PaymentId, std::vector<KeyRow>> rows_by_id;
  /// The owner's statement that a row without a key_tag made the equal transaction at its nonce.
  bool accepts_untagged = false;
};

Result<KeyList> read_key_files(const std::vector<std::filesystem::path>& files, const Hash& chain_id,
                               AccountId account_id);

/// Adds each key that has an applied transaction, and as cancelled each that has only failed ones.
Status match_keys(const KeyList& keys, const WalletHistory& history, KeyMatches& matches);

}  // namespace proofledger
