#pragma once

#include <map>

#include "api/messages.hpp"
#include "base/time.hpp"
#include "http_api/stream_cursor.hpp"

namespace proofledger {

/// A final block that the client has seen.
struct KnownBlock {
  Height height = 0;
  std::string hash_prefix;
};

/// Reads the path and query parameters of a request. After a failure it returns default values, and finish() reports
/// the first failure as "parameter_invalid".
class HttpParameters {
 public:
  HttpParameters(std::vector<std::string> path_values, std::map<std::string, std::string> query)
      : path_values_(std::move(path_values)), query_(std::move(query)) {}

  /// Reads the next variable segment of the path.
  uint64_t take_path_number(std::string_view name, uint64_t maximum);
  /// Accepts an id or an address, like take_account_id().
  AccountId take_path_account_id(std::string_view name);

  std::optional<std::string> take_text(const std::string& name);
  std::optional<uint64_t> take_number(const std::string& name, uint64_t minimum = 0, uint64_t maximum = UINT64_MAX);
  std::optional<uint32_t> take_uint32(const std::string& name) { return take_number(name, 0, UINT32_MAX); }
  std::optional<AccountId> take_account_id(const std::string& name);
  /// Reads "true" or "false", which is the default.
  bool take_boolean(const std::string& name);
  /// Reads "order", and returns true if it is "descending".
  bool take_is_descending();
  uint32_t take_limit();
  Duration take_timeout(Duration default_timeout);
  /// Reads "from_height" or "from_time".
  std::optional<RangeBound> take_range_start();
  /// Reads "to_height", "through_date", "before_time" or its earlier name "to_time".
  std::optional<RangeBound> take_range_end();
  std::optional<StreamCursor> take_stream_cursor();
  std::optional<StatementPageCursor> take_statement_cursor();
  std::optional<KnownBlock> take_known_block();
  std::optional<Hash> take_challenge();
  /// Reads "id", or derives it from `key`. The request must have exactly one of them.
  PaymentId take_payment_id(const Hash& chain_id, AccountId account_id, const std::optional<std::string>& key);
  /// Reads "recipient", "amount" and "reference".
  std::optional<Operation> take_transfer();

  void reject_value(std::string_view name, std::string_view value, std::string_view expected);
  /// Also fails if the query has a parameter that was not taken.
  Status finish();

 private:
  uint64_t parse_number(std::string_view name, std::string_view text, uint64_t minimum, uint64_t maximum);
  AccountId parse_account_id(std::string_view name, std::string_view text);
  /// Reads the one of `names` that the query has.
  std::optional<RangeBound> take_range_bound(std::initializer_list<std::string> names);
  RangeBound parse_range_bound(const std::string& name, std::string text);
  template <typename Value>
  std::optional<Value> take_value(const std::string& name, std::optional<Value> (*parse)(std::string_view),
                                  std::string_view expected);

  std::vector<std::string> path_values_;
  size_t next_path_index_ = 0;
  std::map<std::string, std::string> query_;
  Status status_;
};

}  // namespace proofledger
