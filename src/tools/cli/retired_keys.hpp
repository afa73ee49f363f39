#pragma once

// A restore can lose a key rotation, and only the retired key can sign it again. So a wallet's earlier keys are stored
// in a directory beside its key file, each in a key file that is named after its public key.

#include "files/key_file.hpp"

namespace proofledger {

/// If `key_file` is a symbolic link, the directory is beside its target.
std::filesystem::path get_retired_key_directory(const std::filesystem::path& key_file);

/// Returns the path that `public_key` has among the retired keys of `key_file`. It need not exist.
std::filesystem::path get_retired_key_file(const std::filesystem::path& key_file, const PublicKey& public_key);

/// Durably adds `old_seed` and the retired keys of `old_key_file`, which is empty for a derived key, to those of
/// `new_key_file`. Throws IoError.
Status save_retired_keys(const KeySeed& old_seed, const std::filesystem::path& old_key_file,
                         const std::filesystem::path& new_key_file);

}  // namespace proofledger
