#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <ostream>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace proofledger {

/// The stable snake_case name of an error's cause. Users' programs depend on the names, so never rename one. A module
/// declares its names in its error_codes.txt, and the project's checks reject a literal that no module declares.
class ErrorCode {
 public:
  constexpr ErrorCode() = default;
  consteval ErrorCode(const char* name) : literal_(name) {
    const auto is_valid = [](char symbol) {
      return (symbol >= 'a' && symbol <= 'z') || (symbol >= '0' && symbol <= '9') || symbol == '_';
    };
    if (!std::ranges::all_of(std::string_view(name), is_valid)) throw std::invalid_argument("name is not snake_case");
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
