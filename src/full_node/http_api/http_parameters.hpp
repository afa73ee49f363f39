#pragma once

#include <map>

#include "api/messages.hpp"
#include "base/time.hpp"
#include "http_api/stream_cursor.hpp"

namespace proofledger {

/// Reads the path and query parameters of a request. After a failure it returns default values, and finish() reports
/// the first failure as "parameter_invalid".
class HttpParameters {
 public:
  HttpParameters(std::vector<std::string> path_values, std::map<std::string, std::string> query)
      : path_values_(std::move(path_values)), query_(std::move(query)) {}

  /// Reads the next variable segment of the path.
  uint64_t take_path_number(std::string_view name, uint64_t maximum);
  AccountId take_path_account_id(std::string_view name) {
    return static_cast<AccountId>(take_path_number(name, UINT32_MAX));
  }

  std::optional<std::string> take_text(const std::string& name);
  std::optional<uint64_t> take_number(const std::string& name, uint64_t minimum = 0, uint64_t maximum = UINT64_MAX);
  std::optional<uint32_t> take_uint32(const std::string& name) { return take_number(name, 0, UINT32_MAX); }
  /// Reads "true" or "false", which is the default.
  bool take_boolean(const std::string& name);
  /// Reads "order", and returns true if it is "descending".
  bool take_is_descending();
  uint32_t take_limit();
  Duration take_timeout(Duration default_timeout);
  /// Reads `prefix`_height or `prefix`_time.
  std::optional<RangeBound> take_range_bound(const std::string& prefix);
  /// Reads "cursor" in the form of format_cursor().
  StreamCursor take_stream_cursor();
  std::optional<StatementCursor> take_statement_cursor();
  /// Reads "recipient", "amount" and "reference".
  std::optional<Operation> take_transfer();

  void reject_value(std::string_view name, std::string_view value, std::string_view expected);
  /// Also fails if the query has a parameter that was not taken.
  Status finish();

 private:
  uint64_t parse_number(std::string_view name, std::string_view text, uint64_t minimum, uint64_t maximum);
  /// Returns the position and the third field, which is empty if there is none.
  std::optional<std::pair<OutcomePosition, std::string>> take_cursor(size_t field_count_min);

  std::vector<std::string> path_values_;
  size_t next_path_index_ = 0;
  std::map<std::string, std::string> query_;
  Status status_;
};

std::string format_cursor(const OutcomePosition& position);
std::string format_cursor(const StatementCursor& cursor);

}  // namespace proofledger
