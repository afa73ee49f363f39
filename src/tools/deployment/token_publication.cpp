#include "deployment/token_publication.hpp"

#include "access/registry_exchange.hpp"
#include "net/host.hpp"

namespace proofledger {
namespace {

constexpr Duration publication_timeout = 2s;
constexpr Duration timeout_check_interval = 50ms;
/// 64 kbit/s. Socket buffers hide the progress of an upload, so this bounds the wait for connected, mute holders.
constexpr int64_t upload_bytes_per_second_min = 8000;

class RegistryPublisher final : public TransportHandler {
 public:
  RegistryPublisher(Host& host, const TokenRegistry& registry)
      : host_(host),
        seal_(registry.seal.value()),
        message_(encode_registry_message(make_signed_registry(registry))),
        start_time_(host.get_runtime().scheduler.get_time()) {}

  void add_holder(NodeId holder) {
    awaited_holders_.insert(holder);
    host_.get_runtime().transport.connect(holder);
  }
  const PublicationReport& get_report() const { return report_; }

  /// The copies share the uplink, so they arrive at about the same time. The transport closes the link of a holder
  /// that stops sending keepalives.
  bool has_timed_out() const {
    Duration upload_duration{};
    if (first_upload_duration_) {
      upload_duration = 2 * *first_upload_duration_;
    } else if (!receiving_holders_.empty()) {
      upload_duration =
          Duration(1s) * std::ssize(awaited_holders_) * std::ssize(*message_) / upload_bytes_per_second_min;
    }
    return get_elapsed_duration() >= publication_timeout + upload_duration;
  }

  void on_connected(NodeId peer) override {
    if (awaited_holders_.contains(peer) && host_.get_runtime().transport.send(peer, Channel::membership, message_))
      receiving_holders_.insert(peer);
  }
  void on_disconnected(NodeId peer) override { receiving_holders_.erase(peer); }

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    if (!is_registry_message(channel, message)) return {};
    const auto decoded = decode_registry_message(message);
    PROOFLEDGER_RETURN_IF_ERROR(decoded);
    const auto* version = std::get_if<RegistryVersion>(&*decoded);
    if (version == nullptr || awaited_holders_.erase(peer) == 0) return {};
    receiving_holders_.erase(peer);
    if (version->authority_key != seal_.authority_key) {
      report_.unsealed_holders.push_back(format_node_id(peer));
    } else {
      (version->signature == seal_.signature ? report_.updated_holders : report_.diverged_holders)
          .push_back(format_node_id(peer));
      if (!first_upload_duration_) first_upload_duration_ = get_elapsed_duration();
    }
    if (awaited_holders_.empty()) host_.stop();
    return {};
  }

 private:
  Duration get_elapsed_duration() const { return host_.get_runtime().scheduler.get_time() - start_time_; }

  Host& host_;
  const RegistrySeal& seal_;
  const SharedBytes message_;
  const TimePoint start_time_;
  std::set<NodeId> awaited_holders_;
  /// The awaited holders with a link on which the registry was sent.
  std::set<NodeId> receiving_holders_;
  /// Until the first answer of a holder with the registry's authority.
  std::optional<Duration> first_upload_duration_;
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
  runtime.scheduler.schedule_periodic(timeout_check_interval, [&] {
    if (publisher.has_timed_out()) (*host)->stop();
  });
  (*host)->run();
  return publisher.get_report();
}

}  // namespace proofledger
