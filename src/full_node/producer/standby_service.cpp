#include "producer/standby_service.hpp"

#include <boost/json/serialize.hpp>

#include "chain/membership_json.hpp"

namespace proofledger {
namespace {

constexpr Duration monitor_interval = 500ms;
/// A standby writes no snapshot, so the ids of its blocks accumulate in its memory.
constexpr Duration standby_timeout = 600s;
/// The successor replays these blocks before it orders or attests.
constexpr Height standby_lag_max = 4;

}  // namespace

StandbyService::StandbyService(Dependencies dependencies) : dependencies_(std::move(dependencies)) {
  dependencies_.runtime.scheduler.schedule_periodic(monitor_interval, [this] { monitor_standby(); });
}

bool StandbyService::handle_request(const HttpRequest& request, const HttpResponder& respond) {
  if (request.method != "POST" || request.path != "/v1/standby") return false;
  if (const Status status = start_standby(request.body); !status) {
    const bool is_malformed = status.error().code == "json_invalid";
    const unsigned refusal_status = status.error().code == "governance_unauthorized" ? 403 : 409;
    respond(make_problem_response(is_malformed ? 400 : refusal_status, status.error(), false));
  } else {
    // The activation of this program's own release needs no standby.
    respond({.body = boost::json::serialize(boost::json::object{{"ready", !feeder_ || is_standby_ready()}})});
  }
  return true;
}

Status StandbyService::start_standby(std::string_view request_body) {
  const auto change = parse_json(request_body).and_then([](const boost::json::value& json) {
    return read_json<MembershipChange>(json, "change");
  });
  PROOFLEDGER_RETURN_IF_ERROR(change);
  const std::shared_ptr<const ChainContext> chain = dependencies_.node.get_epochs().get_chain();
  const Registry& registry = dependencies_.node.get_client_service().get_executor().get_finalized_registry();
  PROOFLEDGER_RETURN_IF_ERROR(verify_governance_signatures(chain->chain_id, chain->membership, *change,
                                                           get_governance_generation(chain->membership, registry)));
  const ReleaseNumber release = change->delta.release.value_or(chain->membership.release);
  if (release <= chain->membership.release) return make_error("release_invalid", "the change activates no release");
  if (feeder_ && change->delta == delta_) return {};
  if (release == get_own_release()) {
    stop_standby();
    return {};
  }
  if (failure_) return tl::unexpected(*std::exchange(failure_, std::nullopt));
  const std::optional<Status> check = dependencies_.releases.get_installed().poll_check(release);
  if (!check) return make_error("not_ready", "the check of release {} is running", format_release(release));
  PROOFLEDGER_RETURN_IF_ERROR(*check);

  stop_standby();
  auto socket = dependencies_.releases.start_standby(release);
  PROOFLEDGER_RETURN_IF_ERROR(socket);
  delta_ = change->delta;
  start_time_ = dependencies_.runtime.scheduler.get_time();
  feeder_.emplace(dependencies_.runtime, dependencies_.node, dependencies_.index, dependencies_.ledger_directory,
                  std::move(*socket));
  dependencies_.runtime.logger.info("started a standby of release {}", format_release(release));
  return {};
}

void StandbyService::stop_standby() {
  feeder_.reset();
  dependencies_.releases.stop_standby();
}

void StandbyService::monitor_standby() {
  if (!feeder_) return;
  const Runtime& runtime = dependencies_.runtime;
  const std::shared_ptr<const ChainContext> chain = dependencies_.node.get_epochs().get_chain();
  if (chain->membership.release == delta_.release) return;
  Status status = dependencies_.releases.check_standby();
  if (feeder_->has_failed()) status = make_error("release_failed", "this node cannot read a block for its standby");
  if (!status) {
    failure_ = status.error();
    runtime.logger.error("{}", failure_->message);
    return stop_standby();
  }
  if (chain->membership.epoch != delta_.epoch || runtime.scheduler.get_time() >= start_time_ + standby_timeout) {
    runtime.logger.info("stopping the standby: its activation was withdrawn, or has not become final in time");
    return stop_standby();
  }
  // The last flush delays the switch, so it must be small.
  if (is_standby_ready() && !std::exchange(is_flushing_, true)) {
    dependencies_.node.get_client_service().flush_index([this] { is_flushing_ = false; });
  }
}

bool StandbyService::is_standby_ready() const {
  const std::optional<Height> height = feeder_ ? feeder_->get_height() : std::nullopt;
  return height && *height + standby_lag_max >= dependencies_.index.get_indexed_height();
}

void StandbyService::prepare_switch() {
  feeder_.reset();
  dependencies_.index.flush();
}

void StandbyService::add_status(NodeStatus& status) const {
  status.numbers["has_standby"] = feeder_ ? 1 : 0;
}

}  // namespace proofledger
