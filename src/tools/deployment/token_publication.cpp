#include "deployment/token_publication.hpp"

#include "access/registry_exchange.hpp"
#include "net/host.hpp"

namespace proofledger {
namespace {

constexpr Duration publication_timeout = 2s;

class RegistryPublisher final : public TransportHandler {
 public:
  RegistryPublisher(Host& host, const TokenRegistry& registry)
      : host_(host), seal_(registry.seal.value()), message_(encode_registry_message(make_signed_registry(registry))) {}

  void add_holder(NodeId holder) {
    awaited_holders_.insert(holder);
    host_.get_runtime().transport.connect(holder);
  }
  const PublicationReport& get_report() const { return report_; }

  void on_connected(NodeId peer) override { host_.get_runtime().transport.send(peer, Channel::membership, message_); }
  void on_disconnected(NodeId) override {}

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    if (!is_registry_message(channel, message)) return {};
    const auto decoded = decode_registry_message(message);
    PROOFLEDGER_RETURN_IF_ERROR(decoded);
    const auto* version = std::get_if<RegistryVersion>(&*decoded);
    if (version == nullptr || awaited_holders_.erase(peer) == 0) return {};
    if (version->authority_key != seal_.authority_key) {
      report_.unsealed_holders.push_back(format_node_id(peer));
    } else {
      (version->signature == seal_.signature ? report_.updated_holders : report_.diverged_holders)
          .push_back(format_node_id(peer));
    }
    if (awaited_holders_.empty()) host_.stop();
    return {};
  }

 private:
  Host& host_;
  const RegistrySeal& seal_;
  const SharedBytes message_;
  std::set<NodeId> awaited_holders_;
  PublicationReport report_;
};

}  // namespace

Result<PublicationReport> publish_registry(const ChainContext& chain,
                                           const std::vector<std::string>& producer_addresses,
                                           const TokenRegistry& registry) {
  const auto host = Host::create(chain, {.producer_addresses = producer_addresses});
  PROOFLEDGER_RETURN_IF_ERROR(host);
  const Runtime runtime = (*host)->get_runtime();
  runtime.logger.set_level(spdlog::level::off);
  RegistryPublisher publisher(**host, registry);
  runtime.transport.start(publisher);
  for (uint32_t index = 0; index < chain.membership.producers.size(); ++index) {
    if (producer_addresses.empty() || (index < producer_addresses.size() && !producer_addresses[index].empty()))
      publisher.add_holder(make_producer_id(index));
  }
  runtime.scheduler.schedule(publication_timeout, [&] { (*host)->stop(); });
  (*host)->run();
  return publisher.get_report();
}

}  // namespace proofledger
