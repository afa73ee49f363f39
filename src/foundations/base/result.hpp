#pragma once

#include <fmt/core.h>

#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <utility>

#include "base/error_code.hpp"

namespace proofledger {

/// A rejection of bad input. Bugs use PROOFLEDGER_ASSERT instead, and I/O failures throw.
struct Error {
  ErrorCode code;
  /// Description that names the offending parameters and values.
  std::string message;
};

template <typename Value>
using Result = tl::expected<Value, Error>;
using Status = Result<void>;

template <typename... Arguments>
tl::unexpected<Error> make_error(const ErrorCode& code, fmt::format_string<Arguments...> format,
                                 Arguments&&... arguments) {
  return tl::unexpected<Error>(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

}  // namespace proofledger

/// Returns from the enclosing function if the Result or Status `expression` holds an error.
#define PROOFLEDGER_RETURN_IF_ERROR(expression)                            \
  do {                                                                     \
    if (auto&& checked_result = (expression); !checked_result) {           \
      return tl::unexpected<::proofledger::Error>(checked_result.error()); \
    }                                                                      \
  } while (false)
