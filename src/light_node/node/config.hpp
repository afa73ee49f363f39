#pragma once

// A node's TOML configuration file; docs/reference/configuration.md lists its keys.

#include <concepts>
#include <filesystem>
#include <functional>
#include <limits>
#include <map>
#include <span>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "base/result.hpp"
#include "base/time.hpp"
#include "net/site_profile.hpp"
#include "runtime/node_id.hpp"

namespace proofledger {

inline constexpr uint32_t link_loss_percent_max = 50;

/// The top-level keys. Paths are already resolved against the file's directory.
struct NodeConfig {
  /// A member's file has no index: the daemon finds it from the key.
  NodeId self;
  std::filesystem::path genesis_file;
  std::filesystem::path key_file;
  std::filesystem::path data_directory;
  /// Validators only, and empty if the file does not set it. See get_start_id_file().
  std::filesystem::path start_id_file;
  /// Replicas only, and empty if the file does not set it.
  std::filesystem::path holder_token_file;
  /// Producers only, and empty if the file does not set it. See docs/operate/object-storage.md.
  std::filesystem::path object_stores_file;
  /// Producers and replicas only.
  std::filesystem::path genesis_accounts_file;
  std::string http_address;
  /// Likewise, and empty if the file does not set them. See docs/operate/access-control.md.
  std::filesystem::path token_registry_file;
  std::filesystem::path tls_certificate_file;
  std::filesystem::path tls_key_file;
  bool allows_anonymous_clients = false;
  /// Empty to listen on the node's address in the membership, if it has one.
  std::string listen_address;
  /// Where to ask for hand-overs, besides the producers of the latest known membership.
  std::vector<std::string> producer_endpoints;
  /// What to dial instead of an address in the membership.
  std::map<std::string, std::string> moved_addresses;
  /// True for link_profile = "home". Validators only.
  bool emulates_home_link = false;
  uint32_t link_loss_percent = 0;
  SiteProfile site_profile = SiteProfile::none;
  uint32_t network_thread_count = 0;
  /// "debug", "info", "warning" or "error".
  std::string log_level;
  /// Empty to log to standard error.
  std::filesystem::path log_file;
};

/// Maps the keys of one TOML table to the variables that receive their values. It is the visitor of a settings struct's
/// visit_settings(), which calls `visit(key, field)` or, for a number, `visit(key, field, minimum, maximum)`.
class SettingsTable {
 public:
  struct IntegerField {
    int64_t minimum = 0;
    int64_t maximum = 0;
    std::function<void(int64_t)> assign;
  };
  using Field = std::variant<IntegerField, bool*, std::string*>;

  /// Binds the table `name` to `settings`, which must outlive it.
  template <typename Settings>
  SettingsTable(std::string name, Settings& settings) : name_(std::move(name)) {
    settings.visit_settings(*this);
  }

  void operator()(const std::string& key, bool& field) { fields_.emplace(key, &field); }
  void operator()(const std::string& key, std::string& field) { fields_.emplace(key, &field); }

  template <std::integral Integer>
  void operator()(const std::string& key, Integer& field, int64_t minimum = std::numeric_limits<Integer>::min(),
                  int64_t maximum = std::min<uint64_t>(std::numeric_limits<Integer>::max(), INT64_MAX)) {
    const auto assign = [&field](int64_t value) { field = static_cast<Integer>(value); };
    fields_.emplace(key, IntegerField{minimum, maximum, assign});
  }

  /// The file gives a duration in milliseconds.
  void operator()(const std::string& key, Duration& field, std::chrono::milliseconds minimum = 0ms,
                  std::chrono::milliseconds maximum = 24h) {
    const auto assign = [&field](int64_t value) { field = std::chrono::milliseconds(value); };
    fields_.emplace(key, IntegerField{minimum.count(), maximum.count(), assign});
  }

  const std::string& get_name() const { return name_; }
  const std::map<std::string, Field>& get_fields() const { return fields_; }

 private:
  std::string name_;
  std::map<std::string, Field> fields_;
};

/// Reads the configuration of a node with `role`, and assigns the settings of `tables` that the file contains. Any
/// other key or table is an error. Errors name the file, the key and the cause.
Result<NodeConfig> load_node_config(const std::filesystem::path& path, NodeRole role,
                                    std::span<const SettingsTable> tables);

}  // namespace proofledger
