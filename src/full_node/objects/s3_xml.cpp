#include "objects/s3_xml.hpp"

#include <cctype>
#include <pugixml.hpp>

namespace proofledger {

Result<ObjectListing> parse_object_listing(ByteSpan body) {
  pugi::xml_document document;
  const bool is_xml = document.load_buffer(body.data(), body.size());
  const pugi::xml_node root = document.child("ListBucketResult");
  ObjectListing listing;
  for (const pugi::xml_node& entry : root.children("Contents")) listing.keys.emplace_back(entry.child_value("Key"));
  const std::string_view is_truncated = root.child_value("IsTruncated");
  if (is_truncated == "true") listing.continuation_token = root.child_value("NextContinuationToken");
  if (is_xml && (is_truncated == "false" || !listing.continuation_token.empty())) return listing;
  return make_error("object_store_failed", "the response of {} bytes is no ListBucketResult", body.size());
}

std::string parse_s3_error_code(ByteSpan body) {
  constexpr size_t code_size_max = 48;
  pugi::xml_document document;
  if (!document.load_buffer(body.data(), body.size())) return {};
  const std::string code = document.child("Error").child_value("Code");
  const bool is_word = std::ranges::all_of(code, [](unsigned char symbol) { return std::isalpha(symbol) != 0; });
  return is_word && code.size() <= code_size_max ? code : "";
}

}  // namespace proofledger
