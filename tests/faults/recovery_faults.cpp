#include "availability/messages.hpp"
#include "faults/faults.hpp"
#include "faults/forwarding_transport.hpp"
#include "recovery/messages.hpp"

namespace proofledger {
namespace {

/// Passes every recovery message that the node sends through a function.
class RecoveryRewriter : public ForwardingTransport {
 public:
  RecoveryRewriter(const FaultContext& context, void (*rewrite)(RecoveryMessage&))
      : ForwardingTransport(context.runtime.transport), rewrite_(rewrite) {}

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    if (channel != Channel::snapshot) return ForwardingTransport::send(peer, channel, std::move(message));
    RecoveryMessage decoded = decode<RecoveryMessage>(*message).value();
    rewrite_(decoded);
    return ForwardingTransport::send(peer, channel, encode_shared(decoded));
  }

 private:
  void (*rewrite_)(RecoveryMessage&);
};

class SnapshotStaller final : public RecoveryRewriter {
 public:
  explicit SnapshotStaller(const FaultContext& context)
      : RecoveryRewriter(context, [](RecoveryMessage& message) {
          if (auto* chunk = std::get_if<SnapshotChunk>(&message)) chunk->accounts = encode(Account{});
        }) {}

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    if (channel == Channel::bulk && decode_alternative<BulkMessage, BlockResponse>(*message)) return true;
    return RecoveryRewriter::send(peer, channel, std::move(message));
  }
};

}  // namespace

std::unique_ptr<Transport> create_snapshot_forger(const FaultContext& context) {
  return std::make_unique<RecoveryRewriter>(context, [](RecoveryMessage& message) {
    // These bytes belong to the states of an id and to a public key, so the chunk stays well formed.
    if (auto* chunk = std::get_if<SnapshotChunk>(&message)) {
      (chunk->id_buckets.empty() ? chunk->accounts.front() : chunk->id_buckets.back()) ^= 1;
    }
  });
}

std::unique_ptr<Transport> create_registry_forger(const FaultContext& context) {
  return std::make_unique<RecoveryRewriter>(context, [](RecoveryMessage& message) {
    auto* chunk = std::get_if<SnapshotChunk>(&message);
    if (chunk != nullptr && chunk->info.registry) ++chunk->info.registry->currencies.front().supply;
  });
}

std::unique_ptr<Transport> create_snapshot_inflater(const FaultContext& context) {
  return std::make_unique<RecoveryRewriter>(context, [](RecoveryMessage& message) {
    if (auto* chunk = std::get_if<SnapshotChunk>(&message)) chunk->info.account_count = UINT32_MAX;
  });
}

std::unique_ptr<Transport> create_id_count_inflater(const FaultContext& context) {
  return std::make_unique<RecoveryRewriter>(context, [](RecoveryMessage& message) {
    // They exceed the size that a download loads before it has verified them.
    if (auto* chunk = std::get_if<SnapshotChunk>(&message)) chunk->info.id_entry_count += 2'000'000;
  });
}

std::unique_ptr<Transport> create_snapshot_staller(const FaultContext& context) {
  return std::make_unique<SnapshotStaller>(context);
}

std::unique_ptr<Transport> create_custody_guesser(const FaultContext& context) {
  return std::make_unique<RecoveryRewriter>(context, [](RecoveryMessage& message) {
    if (auto* answer = std::get_if<CustodyAnswer>(&message)) answer->digest = answer->nonce;
  });
}

std::unique_ptr<Transport> create_results_forger(const FaultContext& context) {
  return std::make_unique<RecoveryRewriter>(context, [](RecoveryMessage& message) {
    // The last byte belongs to a signature, so the part stays well formed.
    if (auto* part = std::get_if<BlockPartResponse>(&message); part != nullptr && part->data) part->data->back() ^= 1;
    if (auto* times = std::get_if<TimestampsResponse>(&message)) times->pruned.timestamps.runs.resize(1);
    auto* response = std::get_if<ResultsResponse>(&message);
    if (response != nullptr && response->results) std::ranges::fill(response->results->results, Outcome::not_registrar);
  });
}

}  // namespace proofledger
