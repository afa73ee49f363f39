#include "simulation/client_load.hpp"

#include "client/client_core.hpp"
#include "simulation/check.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {

ClientLoad::ClientLoad(Simulator& simulator, const ChainContext& chain, uint32_t failure_domain_count,
                       ClientSettings settings)
    : simulator_(simulator), chain_(chain), next_nonces_(chain.genesis.account_count) {
  draw_sender_ = [&random = simulator.get_random(), &chain] {
    return static_cast<AccountId>(random.draw_chance(50) ? 0 : random.draw_index(chain.genesis.account_count));
  };
  for (uint32_t domain = 0; domain < failure_domain_count; ++domain) {
    hosts_.push_back(&simulator.add_host({NodeRole::client, domain}, {.site = get_failure_domain_site(domain)}));
    settings.preferred_failure_domain = domain;
    hosts_.back()->start(
        [&chain, settings](Runtime& runtime) { return std::make_unique<ClientCore>(runtime, chain, settings); });
  }
}

void ClientLoad::schedule_transfers(uint32_t transfers_per_second, Duration duration) {
  for (Duration delay{}; delay < duration; delay += Duration(1s) / transfers_per_second) schedule_transfer(delay);
}

void ClientLoad::schedule_transfer(Duration delay) {
  simulator_.schedule(delay, [this, index = transfers_.size()] { submit_transfer(index); });
  transfers_.push_back({.submit_time = simulator_.get_time() + delay});
}

void ClientLoad::submit_transfer(size_t transfer_index) {
  SeededRandom& random = simulator_.get_random();
  const AccountId sender = transfers_[transfer_index].sender = draw_sender_();
  const Submission submission{.transaction = sign_test_transaction(chain_.chain_id, {.sender = sender,
                                                                                     .nonce = next_nonces_[sender]++,
                                                                                     .expiry_height = UINT64_MAX,
                                                                                     .operation = Transfer{1, 1}})};
  const auto record_receipt = [this, transfer_index](std::span<const SubmissionResult> results) {
    PROOFLEDGER_CHECK(results.front().status == SubmissionStatus::finalized, "transfer {} ended as {}", transfer_index,
                      get_submission_status_name(results.front().status));
    transfers_[transfer_index].receipt_time = simulator_.get_time();
    transfers_[transfer_index].refusal = results.front().refusal;
  };
  const SimulatedHost& host = *random.draw_element(hosts_);
  transfers_[transfer_index].site = host.settings.site;
  const Status status = host.get_node<ClientCore>().submit({&submission, 1}, record_receipt);
  PROOFLEDGER_CHECK(status, "the client refused transfer {}: {}", transfer_index, status.error().message);
}

bool ClientLoad::is_complete() const {
  return std::ranges::all_of(transfers_, [](const auto& transfer) { return transfer.receipt_time.has_value(); });
}

ClientStatistics ClientLoad::sum_statistics() const {
  ClientStatistics statistics;
  for (const SimulatedHost* host : hosts_) statistics.merge_from(host->get_node<ClientCore>().get_statistics());
  return statistics;
}

Duration ClientLoad::get_latency(size_t percentile, TimePoint start_time) const {
  std::vector<Duration> latencies;
  for (const TimedTransfer& transfer : transfers_) {
    if (transfer.submit_time >= start_time) latencies.push_back(transfer.receipt_time.value() - transfer.submit_time);
  }
  std::ranges::sort(latencies);
  return latencies.at((latencies.size() - 1) * percentile / 100);
}

Duration ClientLoad::get_finality_gap() const {
  std::vector<TimePoint> times(transfers_.size());
  std::ranges::transform(transfers_, times.begin(), [](const auto& transfer) { return transfer.receipt_time.value(); });
  std::ranges::sort(times);
  Duration gap{};
  for (size_t index = 1; index < times.size(); ++index) gap = std::max(gap, times[index] - times[index - 1]);
  return gap;
}

}  // namespace proofledger
