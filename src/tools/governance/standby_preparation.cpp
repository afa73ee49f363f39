#include "governance/standby_preparation.hpp"

#include <boost/json/serialize.hpp>
#include <thread>

#include "base/parallel.hpp"
#include "chain/membership_json.hpp"
#include "net/http_json.hpp"
#include "net/printable.hpp"

namespace proofledger {
namespace {

constexpr Duration request_timeout = 5s;
constexpr Duration poll_interval = 200ms;
/// Leaves two minutes of a standby's lifetime for the submission.
constexpr Duration preparation_timeout = 480s;

/// Returns the name of the node once its standby is ready.
Result<std::string> wait_for_standby(const std::string& url, const std::string& request_body) {
  const auto deadline = std::chrono::steady_clock::now() + preparation_timeout;
  while (std::chrono::steady_clock::now() < deadline) {
    const auto response = post_url(url + "/v1/standby", request_body, request_timeout);
    PROOFLEDGER_RETURN_IF_ERROR(response);
    const auto json = parse_json(response->body);
    const boost::json::object body = json && json->is_object() ? json->get_object() : boost::json::object();
    if (response->status != 200 && (response->status != 409 || get_string_member(body, "code") != "not_ready")) {
      return make_error("release_failed", "status {}: {}", response->status,
                        make_printable(get_string_member(body, "detail")));
    }
    if (const auto* is_ready = body.if_contains("ready"); is_ready != nullptr && *is_ready == true) {
      return get_string_member(fetch_json_object(url + "/v1/status", request_timeout), "node");
    }
    std::this_thread::sleep_for(poll_interval);
  }
  return make_error("timeout", "it has not reached the current state within {} s", preparation_timeout / 1s);
}

}  // namespace

std::vector<ReviewWarning> prepare_standbys(const ChangeDraft& draft, const std::vector<std::string>& urls,
                                            const ProgressReporter& report_progress) {
  MembershipChange change = draft.file.change;
  // A request without a token has a small size limit.
  change.signatures.resize(std::min<size_t>(change.signatures.size(), draft.chain->membership.governance_threshold));
  const std::string request_body = boost::json::serialize(write_json(change));
  report_progress(fmt::format("loading the state into release {} on {} nodes",
                              format_release(draft.next_membership.release), urls.size()));
  std::vector<Result<std::string>> names(urls.size());
  run_in_parallel(urls.size(), static_cast<unsigned>(urls.size()),
                  [&](size_t index) { names[index] = wait_for_standby(urls[index], request_body); });

  std::set<std::string> unready_holders;
  for (uint32_t index = 0; index < draft.next_membership.producers.size(); ++index) {
    if (draft.chain->is_member(make_producer_id(index)))
      unready_holders.insert(format_node_id(make_producer_id(index)));
  }
  std::string failures;
  for (size_t index = 0; index < urls.size(); ++index) {
    if (names[index]) {
      unready_holders.erase(*names[index]);
      continue;
    }
    const std::string failure = fmt::format("{} has no standby: {}.", urls[index], names[index].error().message);
    report_progress(failure);
    failures += " " + failure;
  }
  if (std::ranges::none_of(list_membership_warnings(draft.next_membership, unready_holders), is_halt_warning))
    return {};
  return {{"standby_unready",
           fmt::format("Holders have no standby, or are not among the URLs: {}. Finality would stop until enough of "
                       "them have started the new release and loaded their state, which may fail too.{}",
                       fmt::join(unready_holders, ", "), failures)}};
}

}  // namespace proofledger
