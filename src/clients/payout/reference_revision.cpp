#include "payout/reference_revision.hpp"

#include <unicode/uchar.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/container/small_vector.hpp>
#include <boost/locale/utf.hpp>
#include <functional>
#include <set>

#include "wallet/reference.hpp"

namespace proofledger {
namespace {

/// Adjacent views into one reference.
using Tokens = std::span<const std::string_view>;

constexpr std::array<std::string_view, 3> counter_words{"rev", "revision", "version"};
constexpr std::array<std::string_view, 9> other_revision_words{"amended", "corr", "corrected", "correction", "fix",
                                                               "fixed",   "new",  "revised",   "updated"};
constexpr size_t text_size_max = sizeof(ClientReference);
constexpr size_t revision_digit_count_max = 2;
/// At each end of a reference.
constexpr size_t marker_count_max = 3;
constexpr size_t added_word_count_max = 2;
/// A run of punctuation is split only this many bytes from one of its ends.
constexpr size_t punctuation_size_max = 8;
/// Bounds the number of earlier revisions that are hashed for one row.
constexpr int revision_distance_max = 9;

using TokenList = boost::container::small_vector<std::string_view, text_size_max>;

bool is_digit(char byte) {
  return byte >= '0' && byte <= '9';
}

char convert_to_lower_case(char byte) {
  return byte >= 'A' && byte <= 'Z' ? static_cast<char>(byte | 0x20) : byte;
}

bool is_number(std::string_view token) {
  return is_digit(token.front());
}

bool equals_word(std::string_view token, std::string_view word) {
  return std::ranges::equal(token, word, {}, convert_to_lower_case);
}

/// Returns the size of the punctuation or space that the non-empty `text` starts with, or 0, also within a character.
size_t get_separator_size(std::string_view text) {
  const auto byte = static_cast<uint8_t>(convert_to_lower_case(text.front()));
  if (byte < 0x80) return is_number(text) || (byte >= 'a' && byte <= 'z') ? 0 : 1;
  // U+2000 to U+203F also has zero-width and directional marks.
  if (text.starts_with("\xE2\x80")) return 3;
  const char* cursor = text.begin();
  const auto code_point = boost::locale::utf::utf_traits<char>::decode(cursor, text.end());
  if (!boost::locale::utf::is_valid_codepoint(code_point)) return 0;
  const auto character = static_cast<UChar32>(code_point);
  // A full-width symbol is a separator, like the ASCII one.
  const bool is_full_width = u_getIntPropertyValue(character, UCHAR_DECOMPOSITION_TYPE) == U_DT_WIDE;
  const uint32_t category_mask = U_GC_P_MASK | U_GC_Z_MASK | (is_full_width ? U_GC_S_MASK : 0);
  return (U_GET_GC_MASK(character) & category_mask) != 0 ? static_cast<size_t>(cursor - text.begin()) : 0;
}

/// Returns true if `offset` > 0 is between an ASCII character and another one, except for the "r" of "Mär 27".
bool is_script_boundary(std::string_view text, size_t offset) {
  const auto get_byte = [&](size_t index) { return static_cast<uint8_t>(text[index]); };
  if (get_byte(offset - 1) < 0x80) return get_byte(offset) >= 0x80;
  if (get_byte(offset) >= 0x80) return false;
  const bool follows_two_byte_letter = get_byte(offset - 2) >= 0xC0;
  return text[offset] != 'r' || !follows_two_byte_letter;
}

/// Returns the runs of digits and of letters in the valid UTF-8 `text`.
TokenList split_reference(std::string_view text, bool splits_scripts = false) {
  TokenList tokens;
  while (!text.empty()) {
    size_t size = get_separator_size(text);
    if (size == 0) {
      while (size < text.size() && is_digit(text[size]) == is_number(text) &&
             get_separator_size(text.substr(size)) == 0 &&
             (!splits_scripts || size == 0 || !is_script_boundary(text, size)))
        ++size;
      tokens.push_back(text.substr(0, size));
    }
    text.remove_prefix(size);
  }
  return tokens;
}

bool is_counter_word(std::string_view token) {
  return std::ranges::any_of(counter_words, std::bind_front(equals_word, token));
}

bool is_revision_word(std::string_view token) {
  return is_counter_word(token) || std::ranges::any_of(other_revision_words, std::bind_front(equals_word, token));
}

/// Returns true for a revision number or letter.
bool is_counter(std::string_view token) {
  return token.size() <= (is_number(token) ? revision_digit_count_max : 1) && get_separator_size(token) == 0;
}

/// Returns true if `tokens` end like "v2.1" or "Rev 2.0". "Rev 2.1" may be the revenue of a date.
bool has_minor_version(Tokens tokens) {
  if (tokens.size() < 3 || !std::ranges::all_of(tokens.last(2), is_number) || tokens.back().size() > 1 ||
      *tokens.last(2).front().end() != '.')
    return false;
  const std::string_view word = tokens.last(3).front();
  return tokens.back() == "0" || equals_word(word, "v") || equals_word(word, "version");
}

/// Returns the number of tokens in the marker that ends `tokens`, which is never all of them. The second is a counter.
size_t get_trailing_marker_size(Tokens tokens) {
  if (tokens.size() > 1 && is_revision_word(tokens.back())) return 1;
  const size_t size = has_minor_version(tokens) ? 3 : 2;
  if (tokens.size() <= size) return 0;
  const std::string_view word = tokens.last(size)[0];
  const std::string_view counter = tokens.last(size)[1];
  // "2027-Q1" and "2027-W5" are periods.
  const bool is_abbreviation = is_number(counter) && (equals_word(word, "r") || equals_word(word, "v"));
  return is_counter(counter) && (is_abbreviation || is_revision_word(word)) ? size : 0;
}

bool has_leading_marker(Tokens tokens) {
  // "Rev 2" has only a revision number.
  if (tokens.size() == 2 && is_counter_word(tokens[0]) && is_counter(tokens[1])) return false;
  return tokens.size() > 1 && is_revision_word(tokens[0]);
}

/// Returns the number of tokens in a leading "v2", "v2.1" or "Rev 2", which is never all of them.
size_t get_leading_version_size(Tokens tokens) {
  if (tokens.size() < 3 || !(equals_word(tokens[0], "v") || is_counter_word(tokens[0])) || !is_number(tokens[1]) ||
      !is_counter(tokens[1]))
    return 0;
  return tokens.size() > 3 && has_minor_version(tokens.first(3)) ? 3 : 2;
}

/// Returns `tokens` without markers. Calls `visit` for each range that lacks any of them or none.
template <typename Visitor>
Tokens remove_markers(Tokens tokens, const Visitor& visit) {
  for (size_t trailing_count = 0;; ++trailing_count) {
    Tokens rest = tokens;
    visit(rest);
    while (tokens.size() - rest.size() < marker_count_max && has_leading_marker(rest)) {
      rest = rest.subspan(1);
      visit(rest);
    }
    const size_t marker_size = get_trailing_marker_size(tokens);
    if (marker_size == 0 || trailing_count == marker_count_max) return rest;
    tokens = tokens.first(tokens.size() - marker_size);
  }
}

Tokens find_stem(Tokens tokens) {
  return remove_markers(tokens, [](Tokens) {});
}

/// Is no longer than the text of `tokens`. Keeps 1-11 distinct from 11-1.
std::string join_tokens(Tokens tokens) {
  std::string text;
  for (const std::string_view token : tokens) {
    if (is_number(token) && !text.empty() && is_digit(text.back())) text += '-';
    std::ranges::transform(token, std::back_inserter(text), convert_to_lower_case);
  }
  return text;
}

/// Returns the numbers, or the letters in both cases, before `counter`. Both "9" and "09" precede "10".
std::vector<std::string> list_lower_counters(std::string_view counter) {
  const int value = is_number(counter) ? std::stoi(std::string(counter)) : convert_to_lower_case(counter[0]) - 'a';
  std::vector<std::string> counters;
  for (int lower_value = std::max(0, value - revision_distance_max); lower_value < value; ++lower_value) {
    if (is_number(counter)) {
      counters.push_back(std::to_string(lower_value));
      if (counters.back().size() < counter.size()) counters.push_back('0' + counters.back());
    } else {
      for (const char first_letter : {'a', 'A'})
        counters.emplace_back(1, static_cast<char>(first_letter + lower_value));
    }
  }
  return counters;
}

/// Returns the versions before that of `marker`, which has a word, a counter and possibly a minor version.
std::vector<std::string> list_lower_versions(Tokens marker) {
  const std::string major(marker[1]);
  const std::string minor_suffix(marker[1].end(), marker.back().end());
  std::vector<std::string> versions;
  for (const std::string& counter : list_lower_counters(major)) {
    versions.push_back(counter + minor_suffix);
    if (!minor_suffix.empty()) versions.push_back(counter);
  }
  const auto add_minor_versions = [&](const std::string& counter, int minor_count) {
    for (int minor = 0; minor < minor_count; ++minor) versions.push_back(fmt::format("{}.{}", counter, minor));
  };
  if (!minor_suffix.empty()) {
    versions.push_back(major);
    add_minor_versions(major, marker.back().front() - '0');
  }
  const bool may_have_minor = !minor_suffix.empty() || equals_word(marker[0], "v") || equals_word(marker[0], "version");
  if (may_have_minor && is_number(major) && std::stoi(major) > 0)
    add_minor_versions(std::to_string(std::stoi(major) - 1), 10);
  return versions;
}

/// Returns `word` as it is, in lower case, in upper case and capitalized.
std::set<std::string> list_case_variants(const std::string& word) {
  const std::string lower_case = boost::to_lower_copy(word, std::locale::classic());
  const std::string upper_case = boost::to_upper_copy(word, std::locale::classic());
  return {word, lower_case, upper_case, upper_case.front() + lower_case.substr(1)};
}

/// Returns the text before and after a stem for each common marker.
std::vector<std::pair<std::string, std::string>> list_common_markers() {
  std::vector<std::pair<std::string, std::string>> markers;
  const auto add_trailing_marker = [&](const std::string& marker) {
    for (const char* separator : {" ", "-", "_"}) markers.emplace_back("", separator + marker);
    markers.emplace_back("", fmt::format(" ({})", marker));
  };
  for (const char* word : {"v", "V", "rev", "rev ", "Rev ", "Rev. "}) {
    for (int counter = 1; counter <= 3; ++counter) add_trailing_marker(word + std::to_string(counter));
  }
  for (const char* word : {"amended", "corrected", "revised", "updated"}) {
    for (const std::string& variant : list_case_variants(word)) {
      add_trailing_marker(variant);
      for (const char* separator : {" ", ": "}) markers.emplace_back(variant + separator, "");
    }
  }
  return markers;
}

/// Returns true if `word`, which follows `stem`, may start a serial number, as in "Room R12" and "Villa V12".
bool is_serial_prefix(std::string_view word, Tokens stem) {
  return equals_word(word, "r") || (equals_word(word, "v") && std::ranges::none_of(stem, is_number));
}

bool is_identifier(Tokens stem) {
  return std::ranges::any_of(stem, is_number) && !std::ranges::all_of(stem, is_number);
}

/// Returns true if the markers of `tokens` may replace those of another recipient's reference with `stem`. That needs
/// a number: "New fee" does not revise "Fixed fee".
bool may_replace_markers(Tokens tokens, Tokens stem) {
  return std::ranges::any_of(stem, is_number) &&
         std::none_of(stem.data() + stem.size(), tokens.data() + tokens.size(),
                      [&](std::string_view word) { return is_serial_prefix(word, stem); });
}

/// "INV-1b" revises "INV-1". Its letter stays in the stem, because it is an instalment after "INV-1a".
bool has_letter_suffix(Tokens tokens) {
  return tokens.size() > 1 && tokens.back().size() == 1 && !is_number(tokens.back()) &&
         is_number(tokens.last(2).front());
}

/// Calls `visit` for `tokens`, and for each range that lacks some of their markers and letter suffixes.
void visit_originals(Tokens tokens, const std::function<void(Tokens)>& visit) {
  for (size_t suffix_count = 0; suffix_count <= marker_count_max; ++suffix_count) {
    const Tokens stem = remove_markers(tokens, visit);
    if (!has_letter_suffix(stem)) return;
    tokens = {tokens.data(), &stem.back()};
    // "Rev" is a marker of "Rev 1-b", but not of "Rev 1".
    if (stem.size() == 2 && find_stem(tokens).size() > 1) visit(stem.first(1));
  }
}

/// Returns tokens for the markers that a stem keeps: those that adjoin a non-ASCII letter, and those of a
/// reference that has only symbols besides, as in "*** v2".
TokenList split_adjoining_markers(std::string_view text) {
  TokenList tokens = split_reference(text, /*splits_scripts=*/true);
  TokenList padded_tokens = tokens;
  padded_tokens.insert(padded_tokens.begin(), "stem");
  bool has_only_markers = false;
  visit_originals({padded_tokens.data(), padded_tokens.size()},
                  [&](Tokens original) { has_only_markers |= original.size() == 1; });
  if (!has_only_markers) return tokens;
  // A non-ASCII symbol beside an ASCII one is probably a dash or a quotation mark of the marker.
  for (const size_t symbol_size_max : {size_t{1}, text.size()}) {
    for (size_t offset = 0; offset < text.size(); ++offset) {
      const std::string_view symbol = text.substr(offset, get_separator_size(text.substr(offset)));
      if (symbol.find_first_not_of(" -_./,:;([") == std::string_view::npos || symbol.size() > symbol_size_max) continue;
      tokens.insert(
          std::ranges::upper_bound(tokens, symbol.begin(), {}, [](std::string_view token) { return token.begin(); }),
          symbol);
      return tokens;
    }
  }
  return tokens;
}

/// Collects the earlier references of the row with the reference `text`.
struct ReferenceCollector {
  std::string_view text;
  Tokens all_tokens;
  std::vector<EarlierReference> references;

  /// Adds each original of `tokens` under its own stem, which may differ from theirs, as in "Corrected R-12".
  void add_revisions(Tokens tokens, RevisionScope scope) {
    visit_originals(tokens, [&](Tokens original) {
      const Tokens stem = find_stem(original);
      if (scope == RevisionScope::same_recipient_if_unique && !is_identifier(stem)) return;
      const RevisionScope stem_scope =
          may_replace_markers(tokens, stem) ? scope : std::min(scope, RevisionScope::any_recipient_if_markers_equal);
      if (const std::string stem_text = join_tokens(stem); stem_text.size() <= text_size_max)
        add_stem({encode_reference(stem_text).value(), encode_reference(join_tokens(original)).value()}, stem_scope);
      add_spellings(original, scope, /*is_stem_sufficient=*/stem_scope == scope);
    });
  }

  /// Returns the text between `tokens` and the previous token, and that between them and the next one.
  std::pair<std::string_view, std::string_view> get_adjacent_punctuation(Tokens tokens) const {
    const size_t index = tokens.data() - all_tokens.data();
    const size_t end_index = index + tokens.size();
    return {{index == 0 ? text.begin() : all_tokens[index - 1].end(), tokens.front().begin()},
            {tokens.back().end(), end_index == all_tokens.size() ? text.end() : all_tokens[end_index].begin()}};
  }

  /// Any part of the adjacent punctuation may belong to the earlier reference, as in "Acme Inc. (v2)". With
  /// `is_stem_sufficient`, omits the spellings that have a stem.
  void add_spellings(Tokens tokens, RevisionScope scope, bool is_stem_sufficient) {
    const size_t index = tokens.data() - all_tokens.data();
    const size_t end_index = index + tokens.size();
    const auto [before, after] = get_adjacent_punctuation(tokens);
    const auto is_boundary = [&](std::string_view punctuation, size_t offset) {
      const char* cursor = punctuation.begin() + offset;
      return std::min(offset, punctuation.size() - offset) <= punctuation_size_max &&
             (cursor == text.end() || (*cursor & 0xC0) != 0x80);
    };
    for (size_t offset = 0; offset <= before.size(); ++offset) {
      if (!is_boundary(before, offset)) continue;
      for (size_t suffix_size = 0; suffix_size <= after.size(); ++suffix_size) {
        const std::string_view spelling(before.begin() + offset, after.begin() + suffix_size);
        const bool has_stem =
            spelling.size() <= text_size_max && spelling.find_first_of("\t\n") == std::string_view::npos;
        if ((has_stem && is_stem_sufficient) || spelling.starts_with(' ') || spelling.ends_with(' ') ||
            !is_boundary(after, suffix_size)) {
          continue;
        }
        if (spelling != text) add_spelling(spelling, scope);
        if (end_index < all_tokens.size() || suffix_size == after.size() || index != 0)
          add_lower_counters(spelling, tokens, scope);
      }
    }
  }

  void add_lower_counters(std::string_view spelling, Tokens tokens, RevisionScope scope) {
    for (size_t marker_count = 0; marker_count < marker_count_max; ++marker_count) {
      const Tokens marker = tokens.last(get_trailing_marker_size(tokens));
      tokens = tokens.first(tokens.size() - marker.size());
      if (marker.size() < 2) continue;
      const RevisionScope marked_scope =
          is_serial_prefix(marker[0], tokens) ? std::min(scope, RevisionScope::same_recipient) : scope;
      const std::vector<std::string> counters = list_lower_versions(marker);
      std::string earlier_text;
      for (const std::string& word : list_case_variants(std::string(marker[0]))) {
        for (const std::string& counter : counters) {
          earlier_text.assign(spelling.begin(), marker[0].begin())
              .append(word)
              .append(marker[0].end(), marker[1].begin());
          add_spelling(earlier_text.append(counter).append(marker.back().end(), spelling.end()), marked_scope);
        }
      }
    }
  }

  /// A leading version stays in the stem, because "V2 Rent" and "V02-2027" may start with a serial number.
  void add_leading_versions(Tokens tokens) {
    const Tokens marker = tokens.first(get_leading_version_size(tokens));
    if (marker.empty()) return;
    const Tokens rest = tokens.subspan(marker.size());
    const bool has_identifier = is_identifier(find_stem(rest));
    const std::string_view suffix(marker.back().end(), text.end());
    if (has_identifier || suffix.starts_with(' ') || suffix.starts_with(": "))
      add_revisions(rest, RevisionScope::same_recipient);
    if (!has_identifier) return;
    const std::string_view prefix(text.begin(), marker[0].begin());
    const std::string_view separator(marker[0].end(), marker[1].begin());
    for (const std::string& word : list_case_variants(std::string(marker[0]))) {
      for (const std::string& version : list_lower_versions(marker)) {
        add_spelling(fmt::format("{}{}{}{}{}", prefix, word, separator, version, suffix),
                     RevisionScope::same_recipient_if_unique);
      }
    }
  }

  /// The punctuation that adjoins `stem` may belong to it, as in "#12 (rent)", or separate it from a marker.
  void add_common_markers(Tokens stem) {
    constexpr std::string_view marker_separators = " -_,:";
    const auto [before, after] = get_adjacent_punctuation(stem);
    std::set<const char*> begins{before.end(), before.begin() + (before.rfind(' ') + 1),
                                 before.begin() + (before.find_last_of(marker_separators) + 1)};
    if (stem.data() == all_tokens.data()) begins.insert(text.begin());
    const std::set<const char*> ends{after.begin(), std::ranges::find(after, ' '),
                                     std::ranges::find_first_of(after, marker_separators)};
    for (const char* begin : begins) {
      for (const char* end : ends) add_marked_spellings({begin, end});
    }
  }

  /// Adds `stem` with each common marker, unless the result is short enough to have a stem.
  void add_marked_spellings(std::string_view stem) {
    static const auto markers = list_common_markers();
    std::string spelling;
    for (const auto& [prefix, suffix] : markers) {
      spelling.assign(prefix).append(stem).append(suffix);
      if (spelling.size() > text_size_max && spelling != text) add_spelling(spelling, RevisionScope::same_recipient);
    }
  }

  void add_spelling(std::string_view spelling, RevisionScope scope) {
    // A longer marker can exceed the size limit of a reference.
    if (const Result<ClientReference> reference = encode_reference(spelling))
      add_stem(compute_reference_stem(*reference), std::min(scope, RevisionScope::any_recipient_if_markers_equal));
  }

  void add_stem(const ReferenceStem& stem, RevisionScope scope) {
    const bool is_redundant =
        !references.empty() && references.back().scope >= scope &&
        (references.back().stem == stem ||
         (references.back().stem.value == stem.value && scope != RevisionScope::any_recipient_if_markers_equal));
    if (!is_redundant) references.push_back({stem, scope});
  }
};

RevisionScope choose_scope(Tokens tokens) {
  const bool has_marker = find_stem(tokens).size() < tokens.size() || has_letter_suffix(tokens);
  return has_marker ? RevisionScope::any_recipient : RevisionScope::same_recipient;
}

}  // namespace

ReferenceStem compute_reference_stem(const ClientReference& reference) {
  const TokenList token_list = split_reference(find_reference_text(reference).value_or(""));
  const Tokens tokens(token_list.data(), token_list.size());
  if (tokens.empty()) return {reference, reference};
  return {encode_reference(join_tokens(find_stem(tokens))).value(), encode_reference(join_tokens(tokens)).value()};
}

std::vector<EarlierReference> list_earlier_references(std::string_view reference) {
  const auto token_list = split_reference(reference);
  const Tokens tokens(token_list.data(), token_list.size());
  if (tokens.empty()) return {};
  ReferenceCollector collector{reference};
  const TokenList adjoining_tokens = split_adjoining_markers(reference);
  if (adjoining_tokens.size() != tokens.size()) {
    collector.all_tokens = {adjoining_tokens.data(), adjoining_tokens.size()};
    visit_originals(collector.all_tokens, [&](Tokens original) {
      collector.add_spellings(original, choose_scope(collector.all_tokens), /*is_stem_sufficient=*/false);
    });
  }
  collector.all_tokens = tokens;
  collector.add_revisions(tokens, choose_scope(tokens));
  const Tokens stem = find_stem(tokens);
  collector.add_leading_versions(tokens);
  if (stem.size() < tokens.size() && std::ranges::any_of(stem, is_number)) collector.add_common_markers(stem);
  // Words around an identifier may be a marker in any language. The next period replaces a token instead.
  const auto count_words = [](const auto& begin, const auto& end) {
    return std::min<size_t>(std::find_if(begin, end, is_number) - begin, added_word_count_max);
  };
  if (std::ranges::none_of(stem, is_number)) return std::move(collector.references);
  for (size_t prefix_size = 0; prefix_size <= count_words(stem.begin(), stem.end()); ++prefix_size) {
    for (size_t suffix_size = 0; suffix_size <= count_words(stem.rbegin(), stem.rend()); ++suffix_size) {
      const Tokens rest = stem.subspan(prefix_size, stem.size() - prefix_size - suffix_size);
      if (rest.size() < stem.size() && is_identifier(find_stem(rest)))
        collector.add_revisions(rest, RevisionScope::same_recipient_if_unique);
    }
  }
  return std::move(collector.references);
}

}  // namespace proofledger
