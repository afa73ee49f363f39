#include "node/client_access.hpp"

#include "files/key_file.hpp"
#include "files/text_file.hpp"
#include "net/address.hpp"

namespace proofledger {

Status check_anonymous_access(const NodeConfig& config, const ChainContext& chain) {
  if (!config.allows_anonymous_clients) return {};
  std::vector addresses{config.http_address, config.listen_address};
  for (const auto& producer : chain.genesis.membership.producers) addresses.push_back(producer.address);
  for (const std::string& address : addresses) {
    if (address.empty() || is_loopback_address(address)) continue;
    return make_error("config_invalid", "key allows_anonymous_clients is true, but {} is not a loopback address",
                      address);
  }
  return {};
}

Result<HttpsContext> load_https_context(const NodeConfig& config) {
  if (config.tls_certificate_file.empty() && config.tls_key_file.empty()) return nullptr;
  if (config.tls_certificate_file.empty() || config.tls_key_file.empty()) {
    return make_error("config_invalid", "keys tls_certificate_file and tls_key_file must be set together");
  }
  const auto certificate_chain = read_text_file(config.tls_certificate_file);
  PROOFLEDGER_RETURN_IF_ERROR(certificate_chain);
  const auto key = read_secret_file(config.tls_key_file, "key");
  PROOFLEDGER_RETURN_IF_ERROR(key);
  return create_https_context(*certificate_chain, *key).map_error([&](const Error& error) {
    return Error{error.code, fmt::format("{} and {}: {}", config.tls_certificate_file.string(),
                                         config.tls_key_file.string(), error.message)};
  });
}

}  // namespace proofledger
