#include "payout/localized_date.hpp"

#include <unicode/uloc.h>
#include <unicode/ures.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <set>
#include <string>

namespace proofledger {
namespace {

using MonthNames = std::set<std::string>;

constexpr std::string_view digits = "0123456789";
constexpr std::string_view separators = "./- :,";

/// Adds the names of the Unicode CLDR in lower case. An id is ASCII, so they lose all other letters, which also gives
/// abbreviations such as "Mrz" for "März".
void add_month_names(const char* locale, MonthNames& names) {
  for (const char* context : {"format", "stand-alone"}) {
    for (const char* width : {"abbreviated", "wide"}) {
      UErrorCode error = U_ZERO_ERROR;
      icu::LocalUResourceBundlePointer months(ures_open(nullptr, locale, &error));
      for (const char* key : {"calendar", "gregorian", "monthNames", context, width})
        months.adoptInstead(ures_getByKey(months.getAlias(), key, nullptr, &error));
      for (int32_t index = 0; U_SUCCESS(error) != 0 && index < ures_getSize(months.getAlias()); ++index) {
        int32_t size = 0;
        const UChar* text = ures_getStringByIndex(months.getAlias(), index, &size, &error);
        std::string name;
        for (const UChar unit : std::u16string_view(text, size)) {
          if (unit < 0x80 && std::isalpha(unit) != 0) name += static_cast<char>(std::tolower(unit));
        }
        if (name.size() >= 3) names.insert(name);
      }
    }
  }
}

MonthNames load_month_names(bool is_english_only) {
  MonthNames names;
  add_month_names("en", names);
  // Spreadsheets are set up for the languages that Windows has an id for.
  for (int32_t index = 0; !is_english_only && index < uloc_countAvailable(); ++index) {
    const char* locale = uloc_getAvailable(index);
    if (uloc_getLCID(locale) != 0) add_month_names(locale, names);
  }
  return names;
}

/// Only an English month counts in capitals, so that PRO-12 is an id and no Croatian December.
bool is_month_name(std::string_view word) {
  const std::string name = boost::to_lower_copy(std::string(word), std::locale::classic());
  if (word.find_first_of("abcdefghijklmnopqrstuvwxyz") == std::string_view::npos) {
    static const MonthNames english_names = load_month_names(/*is_english_only=*/true);
    return english_names.contains(name);
  }
  static const MonthNames all_names = load_month_names(/*is_english_only=*/false);
  return all_names.contains(name);
}

bool is_padded_month(std::string_view number) {
  return number.size() == 2 && number >= "01" && number <= "12";
}

/// Has a letter for each part of a text: "d" for up to two digits, "y" for four, and "m" for a word.
struct DateShape {
  std::string parts;
  /// The parts, and the first separator after each.
  std::string separated_parts;
  std::string_view word;
  std::string_view first_short_number;
  bool has_unlikely_year = false;
};

/// Returns no parts if `text` has another number or a second word.
DateShape parse_shape(std::string_view text) {
  DateShape shape;
  while (!text.empty()) {
    const std::string_view part = text.substr(0, text.find_first_of(separators));
    const std::string_view separator = text.substr(part.size(), 1);
    text.remove_prefix(std::min(text.find_first_not_of(separators, part.size()), text.size()));
    // As in "enero de 2027".
    if (part == "de") continue;
    const bool follows_time = shape.separated_parts.find(':') != std::string::npos;
    // The points of "a.m." separate its letters.
    const auto equals_part = [&](const char* name) { return boost::iequals(part, name); };
    if (follows_time && std::ranges::any_of(std::array{"AM", "PM", "A", "P", "M"}, equals_part)) continue;
    const bool is_number = part.find_first_not_of(digits) == std::string_view::npos;
    if (is_number ? part.empty() || (part.size() > 2 && part.size() != 4) : !shape.word.empty()) return {};
    const char letter = !is_number ? 'm' : part.size() == 4 ? 'y' : 'd';
    if (letter == 'm') shape.word = part;
    if (letter == 'd' && shape.first_short_number.empty()) shape.first_short_number = part;
    shape.has_unlikely_year |= letter == 'y' && !part.starts_with("19") && !part.starts_with("20");
    shape.parts += letter;
    shape.separated_parts.append(1, letter).append(separator);
  }
  return shape;
}

}  // namespace

bool is_localized_date(std::string_view text) {
  const DateShape shape = parse_shape(text);
  const std::string_view form = shape.separated_parts;
  const auto starts_form = [&](const char* prefix) { return form.starts_with(prefix); };
  if (!shape.word.empty()) {
    constexpr std::array orders{"md",  "my",  "dm",    "ym",     "dmd",   "dmy",   "mdd",
                                "mdy", "ymd", "dmydd", "dmyddd", "dmddd", "dmdddd"};
    return !shape.has_unlikely_year && std::ranges::count(orders, shape.parts) != 0 && is_month_name(shape.word);
  }
  if (form == "y-d-d") return text.size() != std::string_view("2027-01-31").size();
  if (form == "d-d-d") {
    if (text.size() != std::string_view("31-01-27").size()) return false;
    const std::string_view middle_number = text.substr(3, 2);
    return is_padded_month(middle_number) ||
           (is_padded_month(text.substr(0, 2)) && middle_number >= "01" && middle_number <= "31");
  }
  if (std::ranges::any_of(std::array{"d.d.y", "d.d.d", "d/d/y", "d/d/d", "d-d-y", "y/d/d", "y.d.d", "y-d-d "},
                          starts_form))
    return true;
  const std::string_view month = shape.first_short_number;
  constexpr std::array month_forms{"d.y", "d/y", "d-y", "y.d", "y/d", "d.d", "d/d"};
  const bool is_month =
      is_padded_month(month) || (month.size() == 1 && month != "0" && (form == "d.y" || form == "d/y"));
  return is_month && !shape.has_unlikely_year && std::ranges::count(month_forms, form) != 0 && !text.ends_with(".00");
}

}  // namespace proofledger
