#include "csv/text_tokens.hpp"

#include <unicode/normalizer2.h>
#include <unicode/uchar.h>

#include "base/assert.hpp"

namespace proofledger {
namespace {

/// Composes accents, and replaces full-width characters and special spaces by plain ones.
icu::UnicodeString normalize_text(std::string_view text) {
  UErrorCode error = U_ZERO_ERROR;
  const icu::Normalizer2* normalizer = icu::Normalizer2::getNFKCInstance(error);
  PROOFLEDGER_ASSERT(U_SUCCESS(error), "ICU has no normalization data: {}", u_errorName(error));
  return normalizer->normalize(icu::UnicodeString::fromUTF8(text), error);
}

bool is_one_of(std::u16string_view characters, char16_t character) {
  return characters.find(character) != std::u16string_view::npos;
}

bool is_ideograph(char16_t character) {
  return u_hasBinaryProperty(character, UCHAR_IDEOGRAPHIC) != 0;
}

/// UnicodeString::operator[] returns U+FFFF outside the text, which ends every token.
int32_t find_word_end(const icu::UnicodeString& text, int32_t begin) {
  int32_t end = begin + 1;
  if (is_ideograph(text[begin])) return end;
  const auto is_initial = [&](int32_t offset) { return u_isupper(text[offset]) && !u_isalpha(text[offset + 1]); };
  while (is_initial(end - 1) && text[end] == u'.' && is_initial(end + 1)) end += 2;
  while (u_isalpha(text[end]) && !is_ideograph(text[end]) && !(u_islower(text[end - 1]) && u_isupper(text[end]))) ++end;
  return end;
}

int32_t find_number_end(const icu::UnicodeString& text, int32_t end) {
  while (u_isdigit(text[end]) || (is_one_of(u".,'’ ", text[end]) && u_isdigit(text[end + 1]))) ++end;
  return end;
}

}  // namespace

std::vector<TextToken> split_tokens(std::string_view utf8_text) {
  const icu::UnicodeString text = normalize_text(utf8_text);
  std::vector<TextToken> tokens;
  bool starts_phrase = true;
  for (int32_t begin = 0, end = 1; begin < text.length(); begin = end++) {
    const char16_t character = text[begin];
    TextToken token{.starts_phrase = starts_phrase};
    if (u_isalpha(character)) {
      end = find_word_end(text, begin);
      if (text[end] == u'$' && end - begin <= 3 && u_isupper(character)) {
        token.kind = TokenKind::symbol;
        ++end;
      }
    } else if (u_isdigit(character)) {
      token.kind = TokenKind::number;
      end = find_number_end(text, begin);
    } else if (u_charType(character) == U_CURRENCY_SYMBOL) {
      token.kind = TokenKind::symbol;
    } else if (!is_one_of(u"×*", character)) {
      starts_phrase |= !is_one_of(u" _.'’&-", character) || (character == u'-' && text[begin - 1] == u' ');
      continue;
    }
    text.tempSubStringBetween(begin, end).toUTF8String(token.text);
    if (token.kind != TokenKind::number) std::erase(token.text, '.');
    if (is_one_of(u"×*", character)) token.text = "x";
    tokens.push_back(std::move(token));
    starts_phrase = false;
  }
  return tokens;
}

}  // namespace proofledger
