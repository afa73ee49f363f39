#pragma once

#include <algorithm>
#include <string>
#include <string_view>

namespace proofledger {

/// Replaces every byte that is not printable ASCII with '?', so that untrusted text cannot forge log lines.
inline std::string make_printable(std::string_view text) {
  std::string printable(text);
  std::ranges::replace_if(printable, [](unsigned char character) { return character < ' ' || character > '~'; }, '?');
  return printable;
}

}  // namespace proofledger
