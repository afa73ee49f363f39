#pragma once

#include <string>
#include <vector>

namespace proofledger {

enum class TokenKind : uint8_t { word, number, symbol };

struct TextToken {
  TokenKind kind = TokenKind::word;
  std::string text;
  /// The start of the text, or punctuation such as a comma or a parenthesis, precedes it.
  bool starts_phrase = false;
};

/// Splits UTF-8 into words, numbers with their separators, and currency symbols such as € and HK$. An upper-case letter
/// after a lower-case one starts a word, "U.S." is the word US, an ideograph is a word, and × and * are the word x.
std::vector<TextToken> split_tokens(std::string_view text);

}  // namespace proofledger
