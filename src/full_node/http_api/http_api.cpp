#include "http_api/http_api.hpp"

#include <boost/algorithm/string/split.hpp>

#include "access/http_authentication.hpp"
#include "http_api/account_endpoint.hpp"
#include "http_api/grouping_job_queue.hpp"
#include "http_api/http_queries.hpp"
#include "http_api/http_responses.hpp"
#include "http_api/http_submissions.hpp"
#include "http_api/known_block.hpp"
#include "http_api/subscription_hub.hpp"

namespace proofledger {
namespace {

/// The memory of one entry of a page, before it is formatted.
constexpr size_t page_entry_size = 256;
constexpr size_t request_base_size = size_t{16} << 10;
/// Holds one transaction of any kind.
constexpr size_t single_body_size_max = size_t{1} << 20;
constexpr unsigned bulk_thread_count = 2;
constexpr unsigned submission_thread_count = 3;
constexpr Duration submission_group_delay = 1ms;

/// Each kind has its own workers, so that polls cannot delay submissions, and pages cannot delay single look-ups.
enum class RouteKind : uint8_t { submission, batch, lookup, bulk_read, subscription };

struct Route {
  std::string_view method;
  /// "*" matches any one segment.
  std::string_view pattern;
  RouteKind kind;
  /// Null for the route of AccountEndpoint.
  std::function<Status(const HttpExchangePtr&, HttpParameters&, const std::string& body)> start;
  /// AccountEndpoint::start_status_read() is tried before `start`.
  bool is_status_read = false;
};

std::vector<Route> list_routes(const std::shared_ptr<SubscriptionHub>& hub) {
  const auto subscribe = [hub](const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string&) {
    return hub->start_subscription(exchange, parameters);
  };
  return {
      Route{"POST", "/v1/transactions", RouteKind::submission, submit_transaction},
      Route{"POST", "/v1/transactions/batch", RouteKind::batch, submit_batch},
      Route{"POST", "/v1/transactions/status", RouteKind::bulk_read, get_transaction_statuses},
      Route{"GET", "/v1/transactions/*/*", RouteKind::lookup, get_transaction},
      Route{"GET", "/v1/accounts/*/payment", RouteKind::lookup, get_payment, /*is_status_read=*/true},
      Route{"POST", "/v1/payments/status", RouteKind::bulk_read, get_payment_statuses},
      Route{"GET", "/v1/headers", RouteKind::bulk_read, get_headers},
      Route{"POST", "/v1/conflicts", RouteKind::submission, report_conflict},
      Route{"GET", "/v1/accounts/*", RouteKind::lookup, nullptr},
      Route{"GET", "/v1/accounts/*/statement", RouteKind::bulk_read, get_statement},
      Route{"GET", "/v1/registry", RouteKind::lookup, get_registry},
      Route{"GET", "/v1/outcomes", RouteKind::bulk_read, get_outcomes},
      Route{"GET", "/v1/blocks/*/outcomes", RouteKind::bulk_read, get_block_outcomes},
      Route{"GET", "/v1/outcomes/events", RouteKind::subscription, subscribe},
  };
}

std::vector<std::string> split_path(std::string_view path) {
  std::vector<std::string> segments;
  boost::split(segments, path, [](char character) { return character == '/'; });
  return segments;
}

/// Returns the segments that match the wildcards, or nothing if the path does not match.
std::optional<std::vector<std::string>> match_path(std::span<const std::string> pattern,
                                                   std::span<const std::string> segments) {
  if (pattern.size() != segments.size()) return std::nullopt;
  std::vector<std::string> values;
  for (size_t index = 0; index < pattern.size(); ++index) {
    if (pattern[index] == "*") {
      values.push_back(segments[index]);
    } else if (pattern[index] != segments[index]) {
      return std::nullopt;
    }
  }
  return values;
}

/// A row's receipt is larger than its request, and a page has no body at all.
size_t estimate_memory(RouteKind kind, const HttpRequest& request) {
  // SubscriptionHub bounds their number instead.
  if (kind == RouteKind::subscription) return request.body.size();
  const size_t row_size = 2 * request.body.size();
  if (kind != RouteKind::bulk_read) return request_base_size + row_size;
  return 16 * request_base_size + row_size + page_entry_size * HttpParameters({}, request.query).take_limit();
}

/// A client that reconnects to an event stream repeats its URL, and names the last event in a header.
std::map<std::string, std::string> get_query(RouteKind kind, const HttpRequest& request) {
  std::map<std::string, std::string> query = request.query;
  const auto last_event_id = request.headers.find("last-event-id");
  if (kind == RouteKind::subscription && last_event_id != request.headers.end()) {
    query.erase("from_height");
    query["cursor"] = last_event_id->second;
  }
  return query;
}

void start_after_check(const Route& route, const HttpExchangePtr& exchange, const KnownBlock& known_block,
                       const HttpParameters& parameters, const std::string& body) {
  const bool is_submission = route.kind == RouteKind::submission || route.kind == RouteKind::batch;
  // A read may wait for the current state, and the node may reach the block's height only then.
  if (!is_submission) exchange->set_known_block(known_block);
  exchange->run_on_worker(
      std::bind_front(check_known_block, std::cref(exchange->get_service().get_header_store()), known_block,
                      is_submission),
      [&route, exchange, parameters = parameters, body = body](const std::optional<HttpResponse>& problem) mutable {
        if (problem) return exchange->finish([problem] { return *problem; });
        if (const Status start_status = route.start(exchange, parameters, body); !start_status) {
          exchange->reject_request(start_status.error());
        }
      });
}

class ClientApi {
 public:
  ClientApi(Scheduler& scheduler, ClientService& service)
      : scheduler_(scheduler),
        service_(service),
        submission_queue_(std::make_shared<GroupingJobQueue>(
            scheduler, scheduler.create_job_queue("http-submit", submission_thread_count), submission_group_delay)),
        event_queue_(std::make_shared<GroupingJobQueue>(
            scheduler, scheduler.create_job_queue("http-events", bulk_thread_count), 0s)),
        workers_{HttpWorkers{*submission_queue_},
                 HttpWorkers{scheduler.create_job_queue("http-batch", bulk_thread_count)},
                 HttpWorkers{scheduler.create_job_queue("http-lookup", 1)},
                 HttpWorkers{scheduler.create_job_queue("http-bulk", bulk_thread_count)}, HttpWorkers{*event_queue_}},
        routes_(list_routes(std::make_shared<SubscriptionHub>(scheduler, service))) {
    for (const Route& route : routes_) patterns_.push_back(split_path(route.pattern));
  }

  bool operator()(const HttpRequest& request, const HttpResponder& responder) const {
    const std::vector<std::string> segments = split_path(request.path);
    for (size_t index = 0; index < routes_.size(); ++index) {
      auto values = match_path(patterns_[index], segments);
      if (!values) continue;
      HttpParameters parameters(std::move(*values), get_query(routes_[index].kind, request));
      if (auto problem = start_request(routes_[index], request, parameters, responder)) responder(std::move(*problem));
      return true;
    }
    return false;
  }

 private:
  std::optional<HttpResponse> start_request(const Route& route, const HttpRequest& request, HttpParameters& parameters,
                                            const HttpResponder& responder) const {
    const auto grant = service_.authenticate(request);
    if (!grant) return make_access_problem(grant.error());
    if (request.method != route.method) {
      const Error error{"method_not_allowed", fmt::format("method is {}, expected {}", request.method, route.method)};
      HttpResponse problem = make_problem_response(405, error, false);
      problem.headers["Allow"] = route.method;
      return problem;
    }
    if (route.start == nullptr) {
      const Status status = accounts_->start_read(*grant, parameters, responder);
      return status ? std::nullopt : std::optional(make_problem_response(400, status.error(), false));
    }
    // A session charges a quota for the receipts and the import records that a status reads.
    if (route.is_status_read && !(*grant)->queries_per_second) {
      auto on_declined = [this, &route, grant = *grant, request, parameters, responder]() mutable {
        if (auto problem = start_exchange(route, grant, request, parameters, responder)) responder(std::move(*problem));
      };
      const Status status =
          accounts_->start_status_read(*grant, std::move(parameters), responder, std::move(on_declined));
      return status ? std::nullopt : std::optional(make_problem_response(400, status.error(), false));
    }
    return start_exchange(route, *grant, request, parameters, responder);
  }

  std::optional<HttpResponse> start_exchange(const Route& route, const GrantPtr& grant, const HttpRequest& request,
                                             HttpParameters& parameters, const HttpResponder& responder) const {
    if (route.kind == RouteKind::submission && request.body.size() > single_body_size_max) {
      return make_problem_response(
          413, {"body_too_large", fmt::format("the body exceeds {} bytes", single_body_size_max)}, false);
    }
    const HttpWorkers& workers = workers_.at(static_cast<size_t>(route.kind));
    const auto exchange = std::make_shared<HttpExchange>(
        HttpExchange::Dependencies{scheduler_, service_, workers, grant, responder}, get_quota_owner(request));
    if (!exchange->reserve_memory(estimate_memory(route.kind, request))) {
      return make_query_error_response({"overloaded", "too many requests of this kind are unfinished", true});
    }
    const bool is_read = route.kind == RouteKind::lookup || route.kind == RouteKind::bulk_read;
    if (is_read && parameters.take_boolean("allow_stale")) exchange->allow_stale_reads();
    if (const std::optional<KnownBlock> known_block = parameters.take_known_block()) {
      start_after_check(route, exchange, *known_block, parameters, request.body);
    } else if (const Status status = route.start(exchange, parameters, request.body); !status) {
      return make_problem_response(400, status.error(), false);
    }
    return std::nullopt;
  }

  Scheduler& scheduler_;
  ClientService& service_;
  std::shared_ptr<AccountEndpoint> accounts_ = std::make_shared<AccountEndpoint>(scheduler_, service_);
  std::shared_ptr<JobQueue> submission_queue_;
  std::shared_ptr<JobQueue> event_queue_;
  /// By RouteKind.
  std::array<HttpWorkers, 5> workers_;
  std::vector<Route> routes_;
  std::vector<std::vector<std::string>> patterns_;
};

}  // namespace

HttpHandler create_client_api_handler(Scheduler& scheduler, ClientService& service) {
  return ClientApi(scheduler, service);
}

}  // namespace proofledger
