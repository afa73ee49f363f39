#include "chain/public_key_text.hpp"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/crc.hpp>

#include "base/hex.hpp"

namespace proofledger {
namespace {

constexpr std::string_view prefix = "plpub-";

}  // namespace

std::string format_public_key(const PublicKey& key) {
  boost::crc_32_type checksum;
  checksum.process_bytes(key.bytes.data(), key.bytes.size());
  return fmt::format("{}{}-{:08x}", prefix, format_hex(key), checksum.checksum());
}

Result<PublicKey> parse_public_key(std::string_view text) {
  const std::string lowercase = boost::to_lower_copy(std::string(text), std::locale::classic());
  if (!lowercase.starts_with(prefix)) {
    return make_error("public_key_invalid",
                      "a public key starts with {}, as `key show` prints it; bare digits could be a secret key",
                      prefix);
  }
  Result<PublicKey> key = parse_fixed_hex<PublicKey>(lowercase.substr(prefix.size(), 2 * sizeof(PublicKey)));
  if (key && format_public_key(*key) == lowercase) return key;
  return make_error("public_key_invalid", "the public key is incomplete or mistyped: its checksum does not match");
}

}  // namespace proofledger
