#include "node/node_endpoints.hpp"

#include <boost/json/serialize.hpp>

#include "chain/json_codec.hpp"
#include "node/status_format.hpp"
#include "runtime/event_trace.hpp"

namespace proofledger {
namespace {

constexpr std::string_view blocks_prefix = "/v1/blocks/";
constexpr size_t queued_read_count_max = 256;
constexpr size_t trace_page_size_max = 512;
constexpr Duration trace_recording_time = 10s;

HttpResponse make_not_final_response(Height height) {
  return make_problem_response(404, {"not_found", fmt::format("height {} is not final at this node", height)}, true);
}

HttpResponse make_block_response(Height height, const Result<BlockHeader>& header) {
  if (!header && header.error().code == "not_found") return make_not_final_response(height);
  if (!header && header.error().code == "pruned") return make_problem_response(410, header.error(), true);
  if (!header) {
    const Error error{"unavailable", fmt::format("this node has not restored the header of height {} yet", height)};
    return make_problem_response(503, error, true);
  }
  const boost::json::object object{{"epoch", header->epoch},
                                   {"height", header->height},
                                   {"timestamp_ms", header->timestamp_ms},
                                   {"transaction_count", header->transaction_count},
                                   {"outcome_count", header->outcome_count},
                                   {"parent_hash", format_hex(header->parent_hash)},
                                   {"ordering_id", format_hex(header->ordering_id)},
                                   {"state_root", format_hex(header->state_root)},
                                   {"outcome_root", format_hex(header->outcome_root)},
                                   {"next_membership_hash", format_hex(header->next_membership_hash)},
                                   {"header_hash", format_hex(hash_header(*header))}};
  return {.body = boost::json::serialize(object)};
}

HttpResponse make_trace_response(const HttpRequest& request) {
  const auto parameter = request.query.find("first_index");
  const std::optional<uint64_t> first_index = parameter == request.query.end() ? 0 : parse_decimal(parameter->second);
  if (!first_index) {
    const Error error{"index_invalid",
                      fmt::format("first_index \"{:.40}\" is not a 64-bit decimal number", parameter->second)};
    return make_problem_response(400, error, false);
  }
  const TracePage page = read_trace_events(*first_index, trace_page_size_max, trace_recording_time);
  boost::json::array events;
  for (const TraceEvent& event : page.events) {
    events.push_back({event.name.data(), event.time.count(), event.key, event.value, event.duration.count(),
                      event.cpu_time.count(), event.run_queue_time.count()});
  }
  return {.body = boost::json::serialize(boost::json::object{
              {"time_us", page.time.count()}, {"first_index", page.first_index}, {"events", std::move(events)}})};
}

}  // namespace

HttpResponse make_not_ready_response() {
  return make_problem_response(503, {"not_ready", "the node has not caught up, is no member or has a full disk"}, true);
}

NodeEndpoints::NodeEndpoints(const Dependencies& dependencies)
    : dependencies_(dependencies), read_queue_(dependencies.scheduler.create_job_queue("http-read", 1)) {}

bool NodeEndpoints::handle_request(const HttpRequest& request, const HttpResponder& respond) {
  if (request.method != "GET") return false;
  const std::string_view path = request.path;
  if (path.starts_with(blocks_prefix) && path.find('/', blocks_prefix.size()) == std::string_view::npos) {
    const auto parameter = request.query.find("allow_stale");
    read_block(path.substr(blocks_prefix.size()), parameter != request.query.end() && parameter->second == "true",
               respond);
    return true;
  }
  auto response = path == "/v1/trace" ? make_trace_response(request) : get_status_response(path);
  if (!response) return false;
  respond(std::move(*response));
  return true;
}

std::optional<HttpResponse> NodeEndpoints::get_status_response(std::string_view path) const {
  const auto& [scheduler, self, chain_id, get_status, header_store] = dependencies_;
  HttpResponse ok_response{.content_type = "text/plain", .body = "ok\n"};
  if (path == "/healthz") return ok_response;
  if (path == "/servingz") return get_status().is_serving() ? ok_response : make_not_ready_response();
  if (path == "/readyz") {
    const NodeStatus status = get_status();
    if (!status.is_restoring_history) return status.is_ready ? ok_response : make_not_ready_response();
    return make_problem_response(503, {"not_ready", "the node serves clients, but is restoring its history"}, true);
  }
  if (path == "/v1/status") return HttpResponse{.body = format_status_json(self, chain_id, get_status())};
  if (path == "/v1/absent-members") return HttpResponse{.body = format_absent_members(get_status())};
  if (path == "/metrics") {
    return HttpResponse{.content_type = "text/plain; version=0.0.4",
                        .body = format_status_metrics(self, chain_id, get_status())};
  }
  return std::nullopt;
}

void NodeEndpoints::read_block(std::string_view height_text, bool allows_stale, const HttpResponder& respond) {
  const HeaderStore* header_store = dependencies_.header_store;
  const std::optional<Height> height = parse_decimal(height_text);
  if (!height) {
    const Error error{"height_invalid", fmt::format("height \"{:.40}\" is not a 64-bit decimal number", height_text)};
    return respond(make_problem_response(400, error, false));
  }
  const NodeStatus status = dependencies_.get_status();
  if (!allows_stale && !status.is_serving()) return respond(make_not_ready_response());
  if (header_store == nullptr) {
    return respond(make_problem_response(404, {"not_found", "this node keeps no block headers"}, false));
  }
  // A validator stores final headers that reads at the holders may still omit.
  if (const auto shown = status.numbers.find("finalized_height"); dependencies_.self.role == NodeRole::validator &&
                                                                  !allows_stale && shown != status.numbers.end() &&
                                                                  *height > shown->second) {
    return respond(make_not_final_response(*height));
  }
  if (queued_read_count_ >= queued_read_count_max) {
    return respond(make_problem_response(503, {"overloaded", "too many header reads are in progress"}, true));
  }
  ++queued_read_count_;
  read_queue_.submit([=] { respond(make_block_response(*height, header_store->read_header(*height))); },
                     [this] { --queued_read_count_; });
}

}  // namespace proofledger
