#include <boost/algorithm/string/case_conv.hpp>
#include <boost/beast/http/status.hpp>
#include <boost/json/object.hpp>
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "net/http.hpp"
#include "net/printable.hpp"

namespace proofledger {

HttpResponse make_problem_response(unsigned status, const Error& error, bool is_retryable) {
  namespace http = boost::beast::http;
  // The message can quote a request, which need not be valid UTF-8.
  const boost::json::object problem{{"type", "about:blank"},
                                    {"title", http::obsolete_reason(http::int_to_status(status))},
                                    {"status", status},
                                    {"detail", make_printable(error.message)},
                                    {"code", error.code.get_name()},
                                    {"retryable", is_retryable}};
  HttpResponse response{status, "application/problem+json", boost::json::serialize(problem)};
  if (status == 401) response.headers["WWW-Authenticate"] = "Bearer";
  return response;
}

std::string get_quota_owner(const HttpRequest& request) {
  const auto header = request.headers.find("authorization");
  if (header == request.headers.end()) return {};
  return boost::to_lower_copy(header->second.substr(header->second.find_last_of(" \t") + 1), std::locale::classic());
}

}  // namespace proofledger
