#include "governance/recovery_session.hpp"

#include <thread>

#include "audit/block_source.hpp"
#include "net/host.hpp"

namespace proofledger {
namespace {

constexpr Duration poll_interval = 100ms;

/// Calls `start` with a client and a completion handler, and runs the client on this thread until that is called.
template <typename Value, typename Start>
Result<Value> run_operation(const RecoverySession& session, Start start) {
  HostOptions options{.producer_addresses = session.endpoints.producer_addresses,
                      .bootstrap_addresses = session.endpoints.producer_addresses};
  std::ranges::copy(session.endpoints.bootstrap_addresses, std::back_inserter(options.bootstrap_addresses));
  std::erase(options.bootstrap_addresses, "");
  const auto host = Host::create(*session.genesis, options);
  PROOFLEDGER_RETURN_IF_ERROR(host);
  const Runtime runtime = (*host)->get_runtime();
  runtime.logger.set_level(spdlog::level::off);
  EpochHistory epochs(session.genesis);
  RecoveryClient client(runtime, epochs);
  runtime.transport.start(client);
  Result<Value> result;
  start(client, [&](Result<Value> value) {
    result = std::move(value);
    (*host)->stop();
  });
  (*host)->run();
  return result;
}

}  // namespace

Result<RecoveryDraft> RecoverySession::collect_draft(const DraftRequest& request) const {
  return run_operation<RecoveryDraft>(
      *this, [&](RecoveryClient& client, auto on_done) { client.start_draft(request, on_done); });
}

Result<Height> RecoverySession::apply_draft(const RecoveryDraft& draft, Duration timeout) const {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  PROOFLEDGER_RETURN_IF_ERROR(verify_signed_recovery(*draft.chain, draft.signed_recovery));
  if (draft.generation) {
    PROOFLEDGER_RETURN_IF_ERROR(
        verify_generation_start(draft.chain->chain_id, draft.chain->membership, *draft.generation));
  }
  // The file of an earlier halt has a lock below the final height. Holders that are not ready now need a new final
  // block to become so.
  Result<Height> reported_height;
  do {
    reported_height = fetch_finalized_height(genesis, endpoints, /*requires_readiness=*/false);
  } while (!reported_height && reported_height.error().code == "cluster_unreachable" &&
           std::chrono::steady_clock::now() < deadline);
  PROOFLEDGER_RETURN_IF_ERROR(reported_height);
  const Height initial_height = std::max(draft.get_kept_height(), *reported_height);
  PROOFLEDGER_RETURN_IF_ERROR(run_operation<void>(
      *this, [&](RecoveryClient& client, auto on_done) { client.start_application(draft, timeout, on_done); }));
  while (true) {
    auto height = fetch_finalized_height(genesis, endpoints);
    if (height && *height > initial_height) return height;
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error("timeout",
                        "the holders have the recovery, but no block above height {} became final within {} s. Run "
                        "diagnose; a validator that has restarted since the draft needs a new recovery",
                        initial_height, timeout / 1s);
    }
    std::this_thread::sleep_for(poll_interval);
  }
}

}  // namespace proofledger
