#include "payout/reference_revision.hpp"

#include "csv/unit_vocabulary.hpp"

namespace proofledger {
namespace {

constexpr std::string_view revision_words =
    "amended corr corrected correction fix fixed new rev revised revision updated version";
constexpr std::string_view letters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ";
constexpr std::string_view digits = "0123456789";
constexpr std::string_view separators = " -_./,:;([";
constexpr size_t revision_digit_count_max = 2;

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

std::string_view remove_trailing_marker(std::string_view text) {
  take_suffix(text, ")].");
  const size_t digit_count = take_suffix(text, digits).size();
  if (digit_count > revision_digit_count_max) return {};
  if (digit_count != 0) take_suffix(text, " .");
  const std::string word = take_last_word(text);
  // "2027-Q1" and "2027-W5" are periods.
  if (is_revision_word(word) || (digit_count != 0 && (word == "r" || word == "v"))) return text;
  if (digit_count != 0 || word.size() != 1 || text.empty()) return {};
  // The revision is a letter, as in "INV-1b" or "INV-1 Rev A".
  if (digits.find(text.back()) != std::string_view::npos) return text;
  return is_revision_word(take_last_word(text)) ? text : std::string_view();
}

std::string_view remove_leading_marker(std::string_view text) {
  const size_t word_size = text.find_first_not_of(letters);
  const size_t offset = text.find_first_not_of(separators, word_size);
  if (offset == std::string_view::npos || !is_revision_word(fold_case(text.substr(0, word_size)))) return {};
  // "Rev 2" has only a revision number.
  return text.size() - offset > revision_digit_count_max ? text.substr(offset) : std::string_view();
}

}  // namespace

std::string find_original_reference(std::string_view reference) {
  const std::string_view original = remove_trailing_marker(reference);
  return std::string(original.empty() ? remove_leading_marker(reference) : original);
}

std::string find_alternative_original(std::string_view reference) {
  const std::string_view original = remove_trailing_marker(reference);
  if (original.empty()) return {};
  if (const std::string_view suffix = remove_leading_marker(reference); !suffix.empty()) return std::string(suffix);
  return reference[original.size()] == '.' ? std::string(original) + '.' : "";
}

std::string find_previous_revision(std::string_view reference) {
  const size_t index = reference.find_last_not_of(")].");
  if (remove_trailing_marker(reference).empty() || reference[index] < '2' || reference[index] > '9') return {};
  std::string previous_revision(reference);
  --previous_revision[index];
  return previous_revision;
}

}  // namespace proofledger
