#include "payout/reference_revision.hpp"

#include "csv/unit_vocabulary.hpp"

namespace proofledger {
namespace {

constexpr std::string_view revision_words = "amended corr corrected correction fix fixed new rev revised updated";

std::string_view remove_suffix_of(std::string_view text, std::string_view characters) {
  return text.substr(0, text.find_last_not_of(characters) + 1);
}

bool ends_with_digit(std::string_view text) {
  return !text.empty() && text.back() >= '0' && text.back() <= '9';
}

}  // namespace

std::string_view find_original_reference(std::string_view reference) {
  reference = remove_suffix_of(reference, ").");
  const bool has_revision_number = ends_with_digit(reference);
  if (has_revision_number) reference.remove_suffix(1);
  const std::string_view prefix = remove_suffix_of(reference, "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ");
  const std::string marker = fold_case(reference.substr(prefix.size()));
  // "2027-Q1" and "2027-W5" are periods.
  const bool is_revision_letter = has_revision_number ? is_listed_word("r v", marker) : marker.size() == 1;
  if (!is_revision_letter && !is_listed_word(revision_words, marker)) return {};
  const std::string_view original = remove_suffix_of(prefix, " -_./(");
  return ends_with_digit(original) ? original : std::string_view();
}

}  // namespace proofledger
