#include "files/json_file.hpp"

#include <boost/json/parse.hpp>

#include "files/text_file.hpp"

namespace proofledger {

Result<boost::json::value> read_json_file(const std::filesystem::path& path) {
  const auto text = read_text_file(path);
  PROOFLEDGER_RETURN_IF_ERROR(text);
  std::error_code error;
  boost::json::value document = boost::json::parse(*text, error);
  if (error) return make_error("json_invalid", "{} is not valid JSON: {}", path.string(), error.message());
  return document;
}

}  // namespace proofledger
