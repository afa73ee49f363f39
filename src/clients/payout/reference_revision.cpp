#include "payout/reference_revision.hpp"

#include <boost/algorithm/string/case_conv.hpp>

#include "csv/unit_vocabulary.hpp"

namespace proofledger {
namespace {

constexpr std::string_view revision_words =
    "amended corr corrected correction fix fixed new rev revised revision updated version";
constexpr std::string_view letters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ";
constexpr std::string_view digits = "0123456789";
constexpr std::string_view separators = " -_./,:;([";
constexpr size_t revision_digit_count_max = 2;
constexpr unsigned marker_count_max = 3;
/// Bounds the number of earlier revisions that are searched for one row.
constexpr int revision_distance_max = 9;

/// Views into one reference. `original` is empty if it has no trailing marker.
struct TrailingMarker {
  std::string_view original;
  /// The revision number or letter. Empty for "INV-1b", which is an instalment after "INV-1a".
  std::string_view counter;
};

/// Removes the longest suffix that consists of `characters` from `text`, and returns it.
std::string_view take_suffix(std::string_view& text, std::string_view characters) {
  const std::string_view suffix = text.substr(text.find_last_not_of(characters) + 1);
  text.remove_suffix(suffix.size());
  return suffix;
}

void remove_trailing_separators(std::string_view& text) {
  take_suffix(text, separators);
  for (const std::string_view dash : {"\u2013", "\u2014"}) {
    if (text.ends_with(dash)) text.remove_suffix(dash.size());
  }
  take_suffix(text, separators);
}

/// Removes the last word of `text` and the separators before it, and returns that word in lower case.
std::string take_last_word(std::string_view& text) {
  const std::string_view word = take_suffix(text, letters);
  remove_trailing_separators(text);
  return fold_case(word);
}

bool is_revision_word(std::string_view word) {
  return is_listed_word(revision_words, word);
}

TrailingMarker parse_trailing_marker(std::string_view text) {
  take_suffix(text, ")].");
  // "v2.0" is revision 2.
  if (text.size() > 2 && text.ends_with(".0") && digits.find(text[text.size() - 3]) != std::string_view::npos)
    text.remove_suffix(2);
  const std::string_view number = take_suffix(text, digits);
  if (number.size() > revision_digit_count_max) return {};
  if (!number.empty()) take_suffix(text, " .");
  const std::string_view text_with_word = text;
  const std::string word = take_last_word(text);
  // "2027-Q1" and "2027-W5" are periods.
  if (is_revision_word(word) || (!number.empty() && (word == "r" || word == "v"))) return {text, number};
  if (!number.empty() || word.size() != 1 || text.empty()) return {};
  // The revision is a letter, as in "INV-1b" or "INV-1 Rev A".
  if (digits.find(text.back()) != std::string_view::npos) return {text, {}};
  if (!is_revision_word(take_last_word(text))) return {};
  return {text, text_with_word.substr(text_with_word.size() - 1)};
}

std::string_view remove_leading_marker(std::string_view text) {
  const std::string word = fold_case(text.substr(0, text.find_first_not_of(letters)));
  if (!is_revision_word(word)) return {};
  text.remove_prefix(word.size());
  for (const std::string_view dash : {"", "\u2013", "\u2014"}) {
    if (text.starts_with(dash)) text.remove_prefix(dash.size());
    // An opening bracket belongs to the original.
    text.remove_prefix(std::min({text.find_first_not_of(separators), text.find_first_of("(["), text.size()}));
  }
  // "Rev 2" has only a revision number.
  const bool is_counter = text.size() <= revision_digit_count_max && is_listed_word("rev revision version", word);
  return is_counter ? std::string_view() : text;
}

/// Returns the numbers, or the letters in both cases, before `counter`. Both "9" and "09" precede "10".
std::set<std::string> list_lower_counters(std::string_view counter) {
  const bool is_number = digits.find(counter.front()) != std::string_view::npos;
  const int value = is_number ? std::stoi(std::string(counter)) : (counter.front() | 0x20) - 'a';
  std::set<std::string> counters;
  for (int distance = 1; distance <= std::min(value, revision_distance_max); ++distance) {
    const std::string lower_counter =
        is_number ? std::to_string(value - distance) : std::string(1, static_cast<char>(counter.front() - distance));
    counters.insert(lower_counter);
    if (!is_number) counters.emplace(1, static_cast<char>(lower_counter.front() ^ 0x20));
    if (lower_counter.size() < counter.size()) counters.insert('0' + lower_counter);
  }
  return counters;
}

/// Returns `text`, which has a letter, as it is, in lower case, in upper case and capitalized.
std::set<std::string> list_case_variants(const std::string& text) {
  const std::string lower_case = boost::to_lower_copy(text, std::locale::classic());
  const std::string upper_case = boost::to_upper_copy(text, std::locale::classic());
  const size_t initial_end = text.find_first_of(letters) + 1;
  return {text, lower_case, upper_case, upper_case.substr(0, initial_end) + lower_case.substr(initial_end)};
}

void collect_earlier_references(std::string_view text, unsigned marker_count, std::set<std::string>& references) {
  const auto add_original = [&](std::string_view original) {
    if (original.empty()) return;
    references.emplace(original);
    if (marker_count > 1) collect_earlier_references(original, marker_count - 1, references);
  };
  std::string_view unmarked_text = remove_leading_marker(text);
  add_original(unmarked_text);
  if (unmarked_text.starts_with('(') || unmarked_text.starts_with('[')) {
    take_suffix(unmarked_text, ")]");
    add_original(unmarked_text.substr(1));
  }
  const auto [original, counter] = parse_trailing_marker(text);
  if (original.empty()) return;
  add_original(original);
  // The period may end an abbreviation, as in "Inc. v2".
  if (text[original.size()] == '.') add_original(text.substr(0, original.size() + 1));
  if (counter.empty()) return;
  const std::set<std::string> lower_counters = list_lower_counters(counter);
  for (const std::string& word : list_case_variants({original.end(), counter.begin()})) {
    for (const std::string& lower_counter : lower_counters)
      references.insert(std::string(original).append(word).append(lower_counter).append(counter.end(), text.end()));
  }
}

}  // namespace

std::set<std::string> list_earlier_references(std::string_view reference) {
  std::set<std::string> references;
  collect_earlier_references(reference, marker_count_max, references);
  return references;
}

}  // namespace proofledger
