#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <ostream>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/error_names.hpp"

namespace proofledger {

/// The stable snake_case name of an error's cause. A string literal converts to it only if `error_names` lists it, so
/// neither make_error("corupt", ...) nor `error.code == "corupt"` compiles.
class ErrorCode {
 public:
  constexpr ErrorCode() = default;
  consteval ErrorCode(const char* name) : literal_(name) {
    if (std::ranges::find(error_names, std::string_view(name)) == std::end(error_names)) {
      throw std::invalid_argument("name is not in base/error_names.hpp");
    }
  }

  /// Accepts any `name`, for a code that is known only at run time, such as one that a peer sent.
  static ErrorCode from_name(std::string_view name) {
    ErrorCode code;
    code.owned_name_.assign(name.begin(), name.end());
    return code;
  }

  std::string get_name() const { return std::string(get_view()); }

  /// The encoding is that of the name as a string.
  void encode_to(auto& writer) const { writer.write(get_name()); }
  void decode_from(auto& reader) { *this = from_name(reader.template read<std::string>()); }

  friend bool operator==(const ErrorCode& left, const ErrorCode& right) { return left.get_view() == right.get_view(); }
  friend std::ostream& operator<<(std::ostream& stream, const ErrorCode& code) { return stream << code.get_view(); }

 private:
  std::string_view get_view() const {
    return owned_name_.empty() ? literal_ : std::string_view(owned_name_.data(), owned_name_.size());
  }

  const char* literal_ = "";
  /// Not a std::string, which points into itself and so cannot be the result of a consteval constructor.
  std::vector<char> owned_name_;
};

}  // namespace proofledger

template <>
struct fmt::formatter<proofledger::ErrorCode> : formatter<string_view> {
  auto format(const proofledger::ErrorCode& code, format_context& context) const {
    return formatter<string_view>::format(code.get_name(), context);
  }
};
