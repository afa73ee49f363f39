#pragma once

#include <filesystem>
#include <vector>

#include "base/result.hpp"

namespace proofledger {

struct RowError {
  uint64_t line_number = 0;
  Error error;
};

/// Collects the errors of the rows of one file, in any order.
class RowErrors {
 public:
  static constexpr size_t listed_count_max = 20;

  /// Errors after the first `stored_count_max` are only counted.
  explicit RowErrors(std::filesystem::path path, size_t stored_count_max = 1'000'000)
      : path_(std::move(path)), stored_count_max_(stored_count_max) {}

  void add_error(uint64_t line_number, Error error);
  const std::filesystem::path& get_path() const { return path_; }
  uint64_t get_error_count() const { return error_count_; }
  /// Ascending by line number.
  const std::vector<RowError>& list_errors();
  /// Fails with the first error's code. The message has the first listed_count_max errors, and the count of all.
  Status get_status();

 private:
  std::filesystem::path path_;
  size_t stored_count_max_;
  std::vector<RowError> errors_;
  uint64_t error_count_ = 0;
};

/// Prefixes the message with the path and the line number.
Error add_position(const std::filesystem::path& path, uint64_t line_number, const Error& error);

}  // namespace proofledger
