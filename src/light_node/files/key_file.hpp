#pragma once

// The files that identify a node and its chain. Every error names the path.

#include <filesystem>

#include "chain/chain_context.hpp"

namespace proofledger {

/// Returns the text of a file without trailing white space. Refuses a file that its group or others can access, with
/// the code "`kind`_file_invalid", unless root owns it and its mode is 0440. `kind` is "key" or "token".
Result<std::string> read_secret_file(const std::filesystem::path& path, std::string_view kind);

/// Creates the file with mode 0600 and syncs it. Fails if `path` exists, so that a secret is never overwritten.
Status write_secret_file(const std::filesystem::path& path, std::string_view kind, std::string_view text);

/// Reads 64 hexadecimal digits, optionally followed by white space. See read_secret_file() for its mode.
Result<KeySeed> read_key_file(const std::filesystem::path& path);

/// Writes the seed with write_secret_file().
Status write_key_file(const std::filesystem::path& path, const KeySeed& seed);

/// Reads and validates a genesis JSON file.
Result<std::shared_ptr<const ChainContext>> load_genesis_file(const std::filesystem::path& path);

}  // namespace proofledger
