#pragma once

#include "cli/wallet_session.hpp"
#include "csv/row_errors.hpp"

namespace proofledger {

/// Like make_failure(), and lists `errors` as the member "invalid_rows", which only --json prints.
inline CommandOutput report_invalid_rows(boost::json::object summary, const Error& error, RowErrors& errors) {
  CommandOutput output = make_failure(std::move(summary), error);
  if (errors.get_error_count() == 0) return output;
  output.text = fmt::format("error_count: {}\n", errors.get_error_count());
  output.json["error_count"] = errors.get_error_count();
  boost::json::array& rows = output.json["invalid_rows"].emplace_array();
  for (const auto& [line_number, cause] : errors.list_errors())
    rows.push_back({{"line", line_number}, {"code", cause.code.get_name()}, {"message", cause.message}});
  return output;
}

/// Calls `run` with a list for the errors of the balance file `path`, and reports them if it fails.
inline Result<CommandOutput> run_with_balance_file(const std::filesystem::path& path,
                                                   const std::function<Result<CommandOutput>(RowErrors*)>& run) {
  RowErrors errors(path);
  Result<CommandOutput> output = run(&errors);
  return output || errors.list_errors().empty() ? output : report_invalid_rows({}, output.error(), errors);
}

}  // namespace proofledger
