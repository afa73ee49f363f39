#include "http_api/http_handovers.hpp"

#include <boost/json/serialize.hpp>

#include "api/json.hpp"
#include "chain/json_codec.hpp"

namespace proofledger {
namespace {

/// Of the binary encoding.
constexpr size_t page_size_max = 256 << 10;
constexpr size_t queued_read_count_max = 16;

HttpResponse read_page(const EpochSource& epochs, Epoch first_epoch) {
  const Epoch latest_epoch = epochs.get_chain()->membership.epoch;
  const std::vector<Handover> handovers = epochs.read_handovers(first_epoch, page_size_max);
  if (handovers.empty() && first_epoch < latest_epoch) {
    const std::string message =
        fmt::format("the stored hand-over of epoch {} is corrupt, and awaits repair", first_epoch);
    return make_problem_response(503, {"unavailable", message}, true);
  }
  const boost::json::object page{{"handovers", to_json(handovers)}};
  return {.body = boost::json::serialize(page)};
}

}  // namespace

HttpHandler create_handover_handler(Scheduler& scheduler, const EpochSource& epochs) {
  return [&epochs, &queue = scheduler.create_job_queue("http-handovers", 1), queued_count = std::make_shared<size_t>()](
             const HttpRequest& request, const HttpResponder& respond) {
    if (request.method != "GET" || request.path != "/v1/handovers") return false;
    const auto parameter = request.query.find("first_epoch");
    const std::string text = parameter == request.query.end() ? "0" : parameter->second;
    const std::optional<Epoch> first_epoch = parse_decimal(text);
    if (!first_epoch) {
      const std::string message = fmt::format("first_epoch \"{:.40}\" is not a 64-bit decimal number", text);
      respond(make_problem_response(400, {"parameter_invalid", message}, false));
    } else if (*queued_count >= queued_read_count_max) {
      respond(make_problem_response(429, {"overloaded", "too many hand-over reads are in progress"}, true));
    } else {
      ++*queued_count;
      queue.submit([&epochs, respond, epoch = *first_epoch] { respond(read_page(epochs, epoch)); },
                   [queued_count] { --*queued_count; });
    }
    return true;
  };
}

}  // namespace proofledger
