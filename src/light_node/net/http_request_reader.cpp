#include "net/http_request_reader.hpp"

#include <boost/algorithm/string/case_conv.hpp>

#include "net/http_target.hpp"

namespace proofledger {

namespace http = boost::beast::http;

HttpRequestReader::HttpRequestReader(size_t body_size_max) : body_size_max_(body_size_max) {
  parser_.header_limit(header_size_max);
  parser_.body_limit(body_size_max);
}

std::optional<HttpResponse> HttpRequestReader::parse_header(std::string& input) {
  if (const auto error = consume_input(input)) return make_parse_problem(error);
  // Beast applies header_limit to each call of put(), and does not count the lines that earlier calls consumed.
  if (consumed_size_ + (has_header() ? 0 : input.size()) > header_size_max) {
    return make_parse_problem(http::error::header_limit);
  }
  if (has_header() && !has_supported_framing()) return make_parse_problem(http::error::bad_transfer_encoding);
  return std::nullopt;
}

std::optional<HttpResponse> HttpRequestReader::parse_body(std::string& input) {
  parser_.eager(true);
  if (const auto error = consume_input(input)) return make_parse_problem(error);
  // The parser's limits count neither the chunk headers nor the trailer of a chunked body.
  if ((is_complete() ? get_field_size() : input.size()) > header_size_max) {
    return make_parse_problem(http::error::header_limit);
  }
  return std::nullopt;
}

size_t HttpRequestReader::get_body_size() const {
  return std::max<size_t>(parser_.content_length().value_or(0), get_received_body_size());
}

bool HttpRequestReader::expects_continue() const {
  return boost::beast::iequals(parser_.get()[http::field::expect], "100-continue");
}

Result<HttpRequest> HttpRequestReader::convert_header() const {
  const auto& message = parser_.get();
  auto request = parse_request_target(message.target());
  PROOFLEDGER_RETURN_IF_ERROR(request);
  request->method = is_head_request() ? "GET" : std::string(message.method_string());
  for (const auto& field : message) {
    std::string name(field.name_string());
    boost::to_lower(name, std::locale::classic());
    const auto [header, is_new] = request->headers.try_emplace(std::move(name));
    header->second.append(is_new ? "" : ",").append(field.value());
  }
  request->is_http_1_0 = message.version() == 10;
  return request;
}

boost::system::error_code HttpRequestReader::consume_input(std::string& input) {
  boost::system::error_code error;
  if (input.empty() || is_complete()) return error;
  const size_t size = parser_.put(boost::asio::buffer(input), error);
  consumed_size_ += size;
  input.erase(0, size);
  return error == http::error::need_more ? boost::system::error_code() : error;
}

/// Beast ignores every transfer coding but a final "chunked", which HTTP/1.0 lacks (RFC 9112, section 6.1).
bool HttpRequestReader::has_supported_framing() const {
  const auto& message = parser_.get();
  const size_t field_count = message.count(http::field::transfer_encoding);
  return field_count == 0 || (field_count == 1 && message.version() == 11 &&
                              boost::beast::iequals(message[http::field::transfer_encoding], "chunked"));
}

/// Returns a lower bound on the size of the header's fields, which include the trailer of a chunked body.
size_t HttpRequestReader::get_field_size() const {
  size_t size = 0;
  for (const auto& field : parser_.get()) {
    size += field.name_string().size() + field.value().size() + std::string_view(":\r\n").size();
  }
  return size;
}

HttpResponse HttpRequestReader::make_parse_problem(boost::system::error_code error) const {
  if (error == http::error::body_limit) {
    return make_problem_response(413, {"body_too_large", fmt::format("the body exceeds {} bytes", body_size_max_)},
                                 false);
  }
  if (error == http::error::header_limit) {
    return make_problem_response(431, {"header_too_large", fmt::format("the header exceeds {} bytes", header_size_max)},
                                 false);
  }
  return make_problem_response(
      400, {"request_malformed", fmt::format("the HTTP request is malformed: {}", error.message())}, false);
}

}  // namespace proofledger
