#include "csv/row_errors.hpp"

#include <algorithm>
#include <span>

namespace proofledger {

void RowErrors::add_error(uint64_t line_number, Error error) {
  if (error_count_++ < stored_count_max_) errors_.push_back({line_number, std::move(error)});
}

const std::vector<RowError>& RowErrors::list_errors() {
  if (!std::ranges::is_sorted(errors_, {}, &RowError::line_number))
    std::ranges::stable_sort(errors_, {}, &RowError::line_number);
  return errors_;
}

Status RowErrors::get_status() {
  if (error_count_ == 0) return {};
  std::vector<std::string> lines;
  for (const RowError& row : std::span(list_errors()).first(std::min(errors_.size(), listed_count_max)))
    lines.push_back(add_position(path_, row.line_number, row.error).message);
  if (error_count_ > 1) lines.push_back(fmt::format("{} errors in total", error_count_));
  return make_error(errors_.front().error.code, "{}", fmt::join(lines, "\n"));
}

Error add_position(const std::filesystem::path& path, uint64_t line_number, const Error& error) {
  return {error.code, fmt::format("{} line {}: {}", path.string(), line_number, error.message)};
}

}  // namespace proofledger
