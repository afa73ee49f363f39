#include "cli/json_text.hpp"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <vector>

namespace proofledger {

std::string format_plain_json(const boost::json::value& value) {
  std::vector<std::string> parts;
  if (const auto* object = value.if_object()) {
    for (const auto& member : *object) {
      parts.push_back(fmt::format("{}:{}", boost::json::serialize(member.key()), format_plain_json(member.value())));
    }
    return fmt::format("{{{}}}", fmt::join(parts, ","));
  }
  if (const auto* array = value.if_array()) {
    for (const boost::json::value& element : *array) parts.push_back(format_plain_json(element));
    return fmt::format("[{}]", fmt::join(parts, ","));
  }
  if (const auto* string = value.if_string())
    return boost::json::serialize(
        boost::json::string(boost::locale::conv::utf_to_utf<char>(string->begin(), string->end())));
  if (!value.is_double()) return boost::json::serialize(value);
  std::string text = fmt::format("{:.3f}", value.get_double());
  while (text.ends_with('0') && !text.ends_with(".0")) text.pop_back();
  return text;
}

}  // namespace proofledger
