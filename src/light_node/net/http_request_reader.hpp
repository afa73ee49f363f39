#pragma once

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include "net/http.hpp"

namespace proofledger {

/// Parses one HTTP/1.1 request incrementally, within the size limits.
class HttpRequestReader {
 public:
  static constexpr uint32_t header_size_max = 8192;

  explicit HttpRequestReader(size_t body_size_max);

  /// These remove what they parse from `input`, and return the response to an invalid request.
  std::optional<HttpResponse> parse_header(std::string& input);
  std::optional<HttpResponse> parse_body(std::string& input);

  bool has_header() const { return parser_.is_header_done(); }
  bool is_complete() const { return parser_.is_done(); }

  // The following require the header.
  size_t get_received_body_size() const { return parser_.get().body().size(); }
  /// Returns the announced size, or else the received one.
  size_t get_body_size() const;
  bool expects_continue() const;
  /// An HTTP/1.0 client gets one response for each connection.
  bool is_keep_alive() const { return parser_.get().version() == 11 && parser_.get().keep_alive(); }
  bool is_head_request() const { return parser_.get().method() == boost::beast::http::verb::head; }
  /// Returns the request without its body and the properties of its connection.
  Result<HttpRequest> convert_header() const;
  std::string take_body() { return std::move(parser_.get().body()); }

 private:
  /// Returns no error if the parser only needs more input.
  boost::system::error_code consume_input(std::string& input);
  bool has_supported_framing() const;
  size_t get_field_size() const;
  HttpResponse make_parse_problem(boost::system::error_code error) const;

  boost::beast::http::request_parser<boost::beast::http::string_body> parser_;
  size_t body_size_max_;
  size_t consumed_size_ = 0;
};

}  // namespace proofledger
