#include "files/key_file.hpp"

#include <sys/stat.h>

#include "base/hex.hpp"
#include "files/output_file.hpp"
#include "files/text_file.hpp"
#include "net/host.hpp"

namespace proofledger {

namespace fs = std::filesystem;

Result<std::string> read_secret_file(const fs::path& path, std::string_view kind) {
  auto text = read_text_file(path);
  PROOFLEDGER_RETURN_IF_ERROR(text);
  struct stat status{};
  const bool has_status = ::stat(path.c_str(), &status) == 0;
  const mode_t mode = status.st_mode & ACCESSPERMS;
  // Kubernetes mounts a secret with this owner and mode, and gives it the pod's fsGroup.
  const bool is_mounted_secret = status.st_uid == 0 && mode == (S_IRUSR | S_IRGRP);
  if (!has_status || ((mode & (S_IRWXG | S_IRWXO)) != 0 && !is_mounted_secret)) {
    return make_error(ErrorCode::from_name(fmt::format("{}_file_invalid", kind)),
                      "{} file {} has mode {:04o}, expected 0600, or 0440 with the owner root", kind, path.string(),
                      mode);
  }
  text->erase(text->find_last_not_of(" \t\r\n") + 1);
  return text;
}

Result<KeySeed> read_key_file(const fs::path& path) {
  const auto text = read_secret_file(path, "key");
  PROOFLEDGER_RETURN_IF_ERROR(text);
  const auto seed = parse_fixed_hex<KeySeed>(*text);
  // The parser's message could quote part of the secret.
  if (!seed) return make_error("key_file_invalid", "key file {} must contain 64 hexadecimal digits", path.string());
  return *seed;
}

Status write_key_file(const fs::path& path, const KeySeed& seed) {
  return write_secret_file(path, "key", format_hex(seed) + '\n');
}

Status write_secret_file(const fs::path& path, std::string_view kind, std::string_view text) {
  return create_private_file(path, text).map_error([&](const Error& error) {
    return Error{error.code, fmt::format("cannot create the {} file: {}", kind, error.message)};
  });
}

Result<std::shared_ptr<const ChainContext>> load_genesis_file(const fs::path& path) {
  const auto text = read_text_file(path);
  PROOFLEDGER_RETURN_IF_ERROR(text);
  return parse_genesis_json(*text).and_then(create_chain_context).map_error([&](const Error& error) {
    return Error{error.code, fmt::format("genesis file {}: {}", path.string(), error.message)};
  });
}

}  // namespace proofledger
