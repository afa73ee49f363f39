#include "node/release_wait_node.hpp"

#include "base/version.hpp"

namespace proofledger {
namespace {

constexpr Duration poll_interval = 250ms;

}  // namespace

ReleaseWaitNode::ReleaseWaitNode(const Runtime& runtime, std::unique_ptr<HandoverStore> store, NodeRole role,
                                 const PublicKey& identity_key, InstalledReleases& installed)
    : logger_(runtime.logger),
      installed_(installed),
      release_(store->get_chain()->membership.release),
      follower_(runtime, std::move(store), role, identity_key) {
  poll_release();
  runtime.scheduler.schedule_periodic(poll_interval, [this] { poll_release(); });
}

void ReleaseWaitNode::poll_release() {
  const std::optional<Status> result = installed_.poll_check(release_);
  is_release_ready_ = result && *result;
  if (!result || *result || result->error().message == error_.message) return;
  error_ = result->error();
  logger_.error(
      "cannot vote or serve: the stored epoch needs release {}, and this is version {}. Install that release; the "
      "node then continues by itself. {}",
      format_release(release_), get_version(), error_.message);
}

NodeStatus ReleaseWaitNode::get_status() const {
  NodeStatus status = follower_.get_status();
  status.labels["state"] = error_.code.get_name();
  status.labels["required_release"] = format_release(release_);
  status.numbers["awaits_release"] = 1;
  return status;
}

}  // namespace proofledger
