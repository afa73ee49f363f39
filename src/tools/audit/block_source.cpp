#include "audit/block_source.hpp"

#include <thread>

#include "base/parallel.hpp"

namespace proofledger {
namespace {

constexpr Duration status_timeout = 2s;
constexpr unsigned attempt_count = 5;

std::vector<uint32_t> list_current_holders(const Client& client) {
  const std::shared_ptr<const ChainContext> chain = client.get_epochs().get_chain();
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < chain->get_member_count(NodeRole::producer); ++index) {
    if (chain->is_member(make_producer_id(index))) indexes.push_back(index);
  }
  return indexes;
}

class RemoteBlockSource final : public BlockSource {
 public:
  explicit RemoteBlockSource(std::unique_ptr<Client> client) : client_(std::move(client)) {}

  Result<std::vector<BlockHeader>> fetch_final_headers(Height first_height) override {
    return client_->fetch_headers(first_height).map([](FinalityProof&& proof) { return std::move(proof.headers); });
  }

  Result<BlockData> fetch_block(Height height, std::optional<uint32_t> producer_index) override {
    return client_->fetch_block(height, producer_index);
  }

  std::vector<uint32_t> list_holders() const override { return list_current_holders(*client_); }

 private:
  std::unique_ptr<Client> client_;
};

Result<Height> fetch_holder_height(Client& client, uint32_t producer_index, bool requires_readiness) {
  const auto status = client.fetch_status(producer_index);
  PROOFLEDGER_RETURN_IF_ERROR(status);
  if (requires_readiness && !status->is_ready)
    return make_error("not_ready", "producer-{} has not caught up since its start", producer_index);
  return status->finalized_height;
}

}  // namespace

Result<std::unique_ptr<BlockSource>> connect_block_source(std::shared_ptr<const ChainContext> chain,
                                                          ClientOptions options) {
  options.network_thread_count = 2;
  // A response waits behind the other blocks in flight, which is no reason to request it again.
  options.settings.query_timeout = 30s;
  options.settings.attempt_timeout = 5s;
  auto client = Client::create(std::move(chain), options);
  PROOFLEDGER_RETURN_IF_ERROR(client);
  return std::make_unique<RemoteBlockSource>(std::move(*client));
}

Result<Height> fetch_finalized_height(const std::shared_ptr<const ChainContext>& chain, const ClientOptions& endpoints,
                                      bool requires_readiness) {
  const auto client = Client::create(chain, {.producer_addresses = endpoints.producer_addresses,
                                             .settings = {.query_timeout = status_timeout},
                                             .bootstrap_addresses = endpoints.bootstrap_addresses});
  PROOFLEDGER_RETURN_IF_ERROR(client);
  std::vector<Result<Height>> heights;
  for (unsigned attempt = 0; attempt < attempt_count; ++attempt) {
    const auto next_attempt_time = std::chrono::steady_clock::now() + status_timeout;
    const std::vector<uint32_t> holders = list_current_holders(**client);
    heights.resize(holders.size());
    run_in_parallel(holders.size(), static_cast<unsigned>(holders.size()), [&](size_t index) {
      heights[index] = fetch_holder_height(**client, holders[index], requires_readiness);
    });
    std::optional<Height> highest;
    for (const Result<Height>& height : heights) {
      if (height) highest = std::max(highest.value_or(0), *height);
    }
    if (highest) return *highest;
    if (attempt + 1 < attempt_count) std::this_thread::sleep_until(next_attempt_time);
  }
  return make_error("cluster_unreachable", "none of the {} holders is reachable and ready: {}", heights.size(),
                    heights.front().error().message);
}

}  // namespace proofledger
