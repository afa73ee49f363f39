#include "objects/store_config.hpp"

#include <toml++/toml.h>

#include <algorithm>
#include <array>
#include <cctype>

#include "files/key_file.hpp"

namespace proofledger {
namespace {

constexpr ErrorCode error_code = "object_stores_file_invalid";
constexpr size_t store_count_max = 8;
constexpr const char* failure_domain_key = "failure_domain";

bool has_only_characters(std::string_view text, std::string_view punctuation) {
  return !text.empty() && std::ranges::all_of(text, [&](unsigned char symbol) {
    return std::isalnum(symbol) != 0 || punctuation.find(static_cast<char>(symbol)) != std::string_view::npos;
  });
}

bool is_name(std::string_view text) {
  return text.size() <= 63 && has_only_characters(text, "-_.") && text.front() != '.';
}

bool is_prefix(std::string_view text) {
  for (size_t end = text.find('/'); end != std::string_view::npos; end = text.find('/')) {
    if (!is_name(text.substr(0, end))) return false;
    text.remove_prefix(end + 1);
  }
  return is_name(text);
}

bool is_endpoint(std::string_view text) {
  if (constexpr std::string_view scheme = "https://"; text.starts_with(scheme))
    return has_only_characters(text.substr(scheme.size()), "-_.:[]");
  return std::ranges::any_of(std::array<std::string_view, 2>{"http://127.0.0.1:", "http://[::1]:"}, [&](auto origin) {
    return text.size() > origin.size() && text.starts_with(origin) &&
           text.find_first_not_of("0123456789", origin.size()) == std::string_view::npos;
  });
}

bool is_credential(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, [](unsigned char symbol) { return std::isgraph(symbol) != 0; });
}

struct TextKey {
  const char* name;
  std::string StoreConfig::* field;
  bool (*is_valid)(std::string_view);
  const char* expected_value;
  bool is_optional = false;
};

constexpr const char* expected_name = "1 to 63 letters, digits, hyphens, underscores and inner dots";
constexpr const char* expected_credential = "printable ASCII without spaces";
constexpr std::array text_keys{
    TextKey{"name", &StoreConfig::name, is_name, expected_name},
    TextKey{"endpoint", &StoreConfig::endpoint, is_endpoint,
            "https://HOST[:PORT], http://127.0.0.1:PORT or http://[::1]:PORT"},
    TextKey{"region", &StoreConfig::region, is_name, expected_name},
    TextKey{"bucket", &StoreConfig::bucket, is_name, expected_name},
    TextKey{"prefix", &StoreConfig::prefix, is_prefix, "names that are separated by slashes", true},
    TextKey{"access_key_id", &StoreConfig::access_key_id, is_credential, expected_credential},
    TextKey{"secret_access_key", &StoreConfig::secret_access_key, is_credential, expected_credential},
    TextKey{"ca_certificate", &StoreConfig::ca_certificate,
            [](std::string_view text) { return text.find("-----BEGIN CERTIFICATE-----") != std::string_view::npos; },
            "certificates in PEM", true}};

Result<StoreConfig> convert_table(const toml::table& table) {
  const auto line = table.source().begin.line;
  for (const auto& [key, value] : table) {
    const std::string_view name = key.str();
    if (name != failure_domain_key && std::ranges::count(text_keys, name, &TextKey::name) == 0)
      return make_error(error_code, "line {} has an unknown key", key.source().begin.line);
  }
  StoreConfig config;
  for (const TextKey& key : text_keys) {
    if (key.is_optional && !table.contains(key.name)) continue;
    config.*key.field = table[key.name].value_exact<std::string>().value_or("");
    if (key.is_valid(config.*key.field)) continue;
    return make_error(error_code, "key {} of the store on line {} is missing or invalid, expected {}", key.name, line,
                      key.expected_value);
  }
  const int64_t failure_domain = table[failure_domain_key].value_exact<int64_t>().value_or(-1);
  if (failure_domain < 0 || failure_domain > UINT32_MAX) {
    return make_error(error_code, "key {} of the store on line {} is missing or invalid, expected 0 to {}",
                      failure_domain_key, line, UINT32_MAX);
  }
  config.failure_domain = static_cast<uint32_t>(failure_domain);
  return config;
}

}  // namespace

Result<std::vector<StoreConfig>> parse_store_configs(std::string_view text) try {
  const toml::table document = toml::parse(text);
  const toml::array* tables = document["store"].as_array();
  if (document.size() != 1 || tables == nullptr || !tables->is_array_of_tables() || tables->size() > store_count_max)
    return make_error(error_code, "expected 1 to {} tables [[store]], and no other key", store_count_max);
  std::vector<StoreConfig> configs;
  for (const toml::node& table : *tables) {
    const auto config = convert_table(*table.as_table());
    PROOFLEDGER_RETURN_IF_ERROR(config);
    const auto line = table.source().begin.line;
    for (const StoreConfig& other : configs) {
      if (other.name == config->name)
        return make_error(error_code, "the store on line {} has the name of an earlier one", line);
      if (other.endpoint == config->endpoint && other.failure_domain != config->failure_domain) {
        return make_error(error_code, "the store on line {} has the endpoint of an earlier one, but another {}", line,
                          failure_domain_key);
      }
    }
    configs.push_back(*config);
  }
  return configs;
} catch (const toml::parse_error& error) {
  // The description could quote part of a credential.
  return make_error(error_code, "line {} is not valid TOML", error.source().begin.line);
}

Result<std::vector<StoreConfig>> load_store_configs(const std::filesystem::path& path) {
  const auto text = read_secret_file(path, "object_stores");
  PROOFLEDGER_RETURN_IF_ERROR(text);
  return parse_store_configs(*text).map_error([&](const Error& error) {
    return Error{error.code, fmt::format("object stores file {}: {}", path.string(), error.message)};
  });
}

}  // namespace proofledger
