#include "explorer/explorer.hpp"

#include <filesystem>

namespace proofledger {
namespace {

struct PageFile {
  std::string_view name;
  std::string_view content;
};

constexpr std::array page_files{
#include "page_files.inc"
};

// Trusted Types make the browser refuse every assignment of a string as markup.
constexpr const char* content_security_policy =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; base-uri 'none'; "
    "form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

HttpResponse make_file_response(const PageFile& file) {
  const std::map<std::string, std::string> content_types{{".html", "text/html; charset=utf-8"},
                                                         {".css", "text/css; charset=utf-8"},
                                                         {".js", "text/javascript; charset=utf-8"},
                                                         {".svg", "image/svg+xml"}};
  return {.content_type = content_types.at(std::filesystem::path(file.name).extension()),
          .body = std::string(file.content),
          .headers = {{"Content-Security-Policy", content_security_policy},
                      {"X-Content-Type-Options", "nosniff"},
                      {"Referrer-Policy", "no-referrer"},
                      {"Cache-Control", "no-cache"}}};
}

}  // namespace

HttpHandler create_explorer_handler(HttpHandler next_handler) {
  std::map<std::string, HttpResponse> responses;
  for (const PageFile& file : page_files) {
    responses[file.name == "index.html" ? "/" : "/explorer/" + std::string(file.name)] = make_file_response(file);
  }

  return [responses = std::move(responses), next_handler = std::move(next_handler)](const HttpRequest& request,
                                                                                    const HttpResponder& respond) {
    const auto entry = responses.find(request.path);
    if (request.method != "GET" || entry == responses.end()) return next_handler(request, respond);
    respond(entry->second);
    return true;
  };
}

}  // namespace proofledger
