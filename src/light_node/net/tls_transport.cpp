#include "net/tls_transport.hpp"

#include "base/assert.hpp"
#include "base/index_allocation.hpp"
#include "base/overloaded.hpp"
#include "net/message_memory.hpp"

namespace proofledger {
namespace {

constexpr Duration redial_delay_min = 20ms;
constexpr Duration redial_delay_max = 1s;
/// How long a bootstrap attempt dials single endpoints before it dials the others in parallel.
constexpr Duration parallel_dial_delay = 1s;
/// Validators without an address are so many that they dial the current holders in parallel only in one attempt of this
/// many.
constexpr uint64_t validator_parallel_dial_period = 3;
constexpr size_t closing_connection_count_max = 256;
/// For the received and unhandled messages of all clients together.
constexpr size_t client_input_size_max = size_t{256} << 20;
constexpr Duration client_input_check_interval = 50ms;
/// No limit counts the send queue of a closing connection, so a client's larger queue is discarded.
constexpr size_t client_flush_size_max = size_t{256} << 10;
/// A member's connection keeps the protocol thread this long while other events wait.
constexpr Duration member_slice_duration = 2ms;

// Codes of error frames that are part of normal operation.
constexpr ErrorCode closed_code = "link_closed";
constexpr ErrorCode duplicate_code = "connection_duplicate";
/// A process never reads this code on a link that it has replaced itself, unless its two handshakes cross. Two
/// processes with one key replace each other's link at least once in each redial_delay_max.
constexpr ErrorCode replaced_code = "link_replaced";
constexpr size_t conflict_replacement_count_min = 3;
constexpr Duration conflict_window = 10s;

size_t get_queued_size_max(NodeRole self, NodeRole peer) {
  if (self == NodeRole::validator || peer == NodeRole::validator) return size_t{8} << 20;
  if (self == NodeRole::client || peer == NodeRole::client) return size_t{32} << 20;
  return size_t{64} << 20;
}

}  // namespace

TlsTransport::TlsTransport(const Dependencies& dependencies, std::unique_ptr<Listener> listener)
    : options_(dependencies.options),
      environment_{.chain = dependencies.chain,
                   .self = options_.self,
                   .tls = TlsContext(options_.key_seed),
                   .link_emulator = LinkEmulator(dependencies.chain.chain_id, options_),
                   .tick_interval = options_.keepalive_interval},
      protocol_loop_(dependencies.protocol_loop),
      client_dispatcher_(dependencies.client_dispatcher),
      select_loop_(dependencies.select_loop),
      scheduler_(dependencies.scheduler),
      info_log_(scheduler_, dependencies.logger, spdlog::level::info),
      warning_log_(scheduler_, dependencies.logger, spdlog::level::warn),
      listener_(std::move(listener)),
      handshake_quota_(options_.handshake_count_max),
      client_quota_(options_.client_count_max) {}

void TlsTransport::start(TransportHandler& handler) {
  handler_ = &handler;
  if (listener_) listener_->start(select_loop_, std::bind_front(&TlsTransport::accept_socket, this));
  for (const auto& [peer, link] : links_) dial_missing_connections(peer);
}

void TlsTransport::connect(NodeId peer) {
  const bool has_slot =
      peer == bootstrap_peer || peer.index < environment_.membership.get_chain()->get_member_count(peer.role);
  const bool has_channel = get_message_policy(environment_.chain, options_.self.role, peer.role).channel_mask != 0;
  PROOFLEDGER_ASSERT(has_slot && has_channel && peer != options_.self, "{} cannot connect to {}",
                     format_node_id(options_.self), format_node_id(peer));
  if (std::exchange(get_link(peer).is_requested, true)) return;
  dial_missing_connections(peer);
  if (peer != bootstrap_peer) return;
  // A client has no hand-overs to deliver, and dials the current holders anyway.
  const bool dials_current_holders = options_.self.role != NodeRole::client &&
                                     (options_.self.role != NodeRole::validator || !options_.listen_address.empty() ||
                                      ++bootstrap_request_count_ % validator_parallel_dial_period == 0);
  scheduler_.schedule(parallel_dial_delay, [this, dials_current_holders, generation = bootstrap_generation_] {
    if (handler_ != nullptr && generation == bootstrap_generation_) dial_bootstrap_candidates(dials_current_holders);
  });
}

void TlsTransport::disconnect(NodeId peer) {
  const auto link = links_.find(peer);
  if (link == links_.end()) return;
  const Error reason{closed_code, "the link is no longer needed"};
  link->second.is_requested = false;
  if (peer == bootstrap_peer) finish_bootstrap_dials(nullptr);
  close_slots(link->second.dialling, reason);
  end_session(peer, reason);
}

bool TlsTransport::send(NodeId peer, Channel channel, SharedBytes message) {
  const MessagePolicy policy = get_message_policy(environment_.chain, options_.self.role, peer.role);
  if (const Status status = policy.check_message(channel, message->size()); !status) {
    warning_log_.write_line("dropped a message to {}: {}", format_node_id(peer), status.error().message);
    return false;
  }
  const size_t size = get_message_memory_size(*message);
  Connection* connection = find_connection(peer, channel);
  if (connection == nullptr ||
      !connection->send_message(channel, std::move(message), get_queued_size_max(options_.self.role, peer.role))) {
    return false;
  }
  if (peer.role == NodeRole::client) unchecked_client_size_ += size;
  if (unchecked_client_size_ > options_.client_queued_size_max / 4) limit_client_queues();
  return true;
}

size_t TlsTransport::get_queued_size(NodeId peer, Channel channel) const {
  const Connection* connection = find_connection(peer, channel);
  return connection != nullptr ? connection->get_queued_size() : 0;
}

std::optional<PublicKey> TlsTransport::find_bootstrap_key() const {
  const auto link = links_.find(bootstrap_peer);
  const SlotPtr slot = link == links_.end() ? nullptr : link->second.selected[ConnectionKind::control];
  return slot ? slot->peer_key : std::nullopt;
}

void TlsTransport::add_bootstrap_address(const std::string& address) {
  if (std::ranges::count(options_.bootstrap_addresses, address) == 0) options_.bootstrap_addresses.push_back(address);
}

void TlsTransport::set_membership(const std::shared_ptr<const ChainContext>& chain) {
  if (options_.has_fixed_peers) return;
  const std::shared_ptr<const ChainContext> previous = environment_.membership.replace_chain(chain);
  const auto has_left = [&](NodeId peer) {
    return previous->is_member(peer) && previous->get_identity_key(peer) != chain->get_identity_key(peer);
  };
  // A former holder can return from a backup, and then lacks this hand-over.
  const bool is_next_epoch = chain->membership.epoch == previous->membership.epoch + 1;
  for (const ProducerMember& holder : previous->membership.producers) {
    if (is_next_epoch && environment_.self.role < NodeRole::client && !holder.is_vacant() &&
        std::ranges::count(chain->membership.producers, holder.address, &ProducerMember::address) == 0) {
      add_bootstrap_address(holder.address);
    }
  }
  const Error reason{closed_code, fmt::format("the key is not a member in epoch {}", chain->membership.epoch)};
  for (auto& [peer, link] : links_) {
    if (!has_left(peer)) continue;
    close_slots(link.dialling, reason);
    end_session(peer, reason);
  }
  // Accepted connections that are authenticated, but not yet part of a link.
  for (const auto& [id, slot] : std::map(slots_)) {
    if (slot->peer && has_left(*slot->peer)) refuse_connection(slot, reason);
  }
  for (auto& [peer, link] : links_) {
    if (!chain->is_member(peer)) continue;
    if (previous->is_member(peer) && !has_left(peer) && previous->get_address(peer) == chain->get_address(peer))
      continue;
    link.redial_count = 0;
    dial_missing_connections(peer);
  }
}

void TlsTransport::add_status(NodeStatus& status) const {
  status.numbers["key_in_use_twice"] = is_key_in_use_twice();
  std::array<uint64_t, node_role_count> connection_counts{};
  for (const auto& [id, slot] : slots_) {
    if (slot->peer && find_connection(*slot->peer, Channel::consensus) != nullptr) {
      ++connection_counts.at(static_cast<size_t>(slot->peer->role));
    }
  }
  for (size_t index = 0; index < node_role_count; ++index) {
    // No peer has that role.
    if (static_cast<NodeRole>(index) == NodeRole::replica) continue;
    const std::string prefix = fmt::format("network_{}_", get_role_name(static_cast<NodeRole>(index)));
    status.numbers[prefix + "connections"] = connection_counts.at(index);
    status.numbers[prefix + "sent_bytes_total"] = environment_.traffic.at(index).sent_size;
    status.numbers[prefix + "received_bytes_total"] = environment_.traffic.at(index).received_size;
  }
}

void TlsTransport::shut_down() {
  handler_ = nullptr;
  listener_.reset();
  links_.clear();
  bootstrap_candidates_.clear();
  slots_.clear();
}

TlsTransport::Link& TlsTransport::get_link(NodeId peer) {
  const auto [link, is_new] = links_.try_emplace(peer);
  if (is_new) link->second.local_session_id = get_native_random_source().draw_uint64();
  return link->second;
}

Connection* TlsTransport::find_connection(NodeId peer, Channel channel) const {
  const auto link = links_.find(peer);
  if (link == links_.end() || !link->second.up_time) return nullptr;
  const SlotPtr& slot = link->second.selected[get_connection_kind(channel)];
  return slot ? slot->connection.get() : nullptr;
}

std::span<const ConnectionKind> TlsTransport::get_connection_kinds(NodeId peer) const {
  static constexpr std::array kinds{ConnectionKind::control, ConnectionKind::bulk};
  return {kinds.data(), options_.self.role == NodeRole::producer && peer.role == NodeRole::producer ? 2U : 1U};
}

TlsTransport::SlotPtr TlsTransport::add_slot(EventLoop& loop, std::string address) {
  const ConnectionId id = next_connection_id_++;
  auto connection = std::make_shared<Connection>(environment_, loop, [this, id](ConnectionEvent event) {
    protocol_loop_.post([this, id, event = std::move(event)]() mutable { receive_event(id, std::move(event)); });
  });
  return slots_[id] =
             std::make_shared<Slot>(Slot{.id = id, .connection = std::move(connection), .address = std::move(address)});
}

void TlsTransport::accept_socket(EventLoop& loop, TcpSocket socket, const std::string& source) {
  const SlotPtr slot = add_slot(loop, source);
  slot->connection->start_accepted(std::move(socket));
  if (const auto evicted_id = handshake_quota_.add_connection(slot->id, source)) {
    refuse_connection(
        SlotPtr(slots_.at(*evicted_id)),
        {"too_many_handshakes", fmt::format("more than {} handshakes are in progress", options_.handshake_count_max)});
  }
}

std::string TlsTransport::select_address(NodeId peer) {
  const std::shared_ptr<const ChainContext> chain = environment_.membership.get_chain();
  if (peer == bootstrap_peer) return select_bootstrap_address(*chain);
  if (!chain->is_member(peer)) return {};
  const auto& addresses = options_.producer_addresses;
  const bool is_overridden =
      peer.role == NodeRole::producer && peer.index < addresses.size() && !addresses[peer.index].empty();
  return is_overridden ? addresses[peer.index] : chain->get_address(peer);
}

// The two sources alternate, so that a few configured endpoints are not lost among many outdated producers.
std::string TlsTransport::select_bootstrap_address(const ChainContext& chain) {
  const uint64_t attempt = bootstrap_attempt_count_++;
  std::vector<std::string> addresses = options_.bootstrap_addresses;
  if (addresses.empty() || attempt % 2 == 0) addresses = list_holder_addresses(chain);
  return addresses.at((options_.bootstrap_addresses.empty() ? attempt : attempt / 2) % addresses.size());
}

std::vector<std::string> TlsTransport::list_holder_addresses(const ChainContext& chain) const {
  std::vector<std::string> addresses;
  for (NodeId peer = make_producer_id(0); peer.index < chain.get_member_count(peer.role); ++peer.index) {
    if (chain.is_member(peer) && peer != options_.self) addresses.push_back(chain.get_address(peer));
  }
  return addresses;
}

TlsTransport::SlotPtr TlsTransport::dial_address(NodeId peer, ConnectionKind kind, const std::string& address) {
  SlotPtr slot = add_slot(select_loop_(), address);
  slot->peer = peer;
  slot->is_dialled = true;
  slot->kind = kind;
  const auto moved = options_.moved_addresses.find(address);
  slot->connection->start_dialled(peer, moved == options_.moved_addresses.end() ? address : moved->second);
  return slot;
}

void TlsTransport::dial_missing_connections(NodeId peer) {
  Link& link = get_link(peer);
  if (handler_ == nullptr || !link.is_requested) return;
  const std::string address = select_address(peer);
  if (address.empty()) return;
  for (const ConnectionKind kind : get_connection_kinds(peer)) {
    if (link.selected[kind] || link.dialling[kind]) continue;
    link.dialling[kind] = dial_address(peer, kind, address);
  }
}

// A restored holder must get the later hand-overs within a recovery's survey, however many endpoints are unreachable.
void TlsTransport::dial_bootstrap_candidates(bool dials_current_holders) {
  std::set<std::string> addresses(options_.bootstrap_addresses.begin(), options_.bootstrap_addresses.end());
  for (const std::string& address : list_holder_addresses(*environment_.membership.get_chain())) {
    if (dials_current_holders) {
      addresses.insert(address);
    } else {
      addresses.erase(address);
    }
  }
  for (const std::string& address : addresses) {
    if (answered_addresses_.contains(address)) continue;
    bootstrap_candidates_.push_back(dial_address(bootstrap_peer, ConnectionKind::control, address));
  }
  if (bootstrap_candidates_.empty()) answered_addresses_.clear();
}

void TlsTransport::finish_bootstrap_dials(const SlotPtr& selected_slot) {
  ++bootstrap_generation_;
  if (selected_slot) {
    answered_addresses_.insert(selected_slot->address);
  } else if (!bootstrap_candidates_.empty()) {
    answered_addresses_.clear();
  }
  bootstrap_candidates_.push_back(std::exchange(get_link(bootstrap_peer).dialling[ConnectionKind::control], nullptr));
  for (const SlotPtr& slot : std::exchange(bootstrap_candidates_, {})) {
    if (!slot || slot == selected_slot || slot->is_removed) continue;
    slot->connection->close({closed_code, "the bootstrap connection is no longer needed"}, true);
    remove_slot(slot);
  }
}

void TlsTransport::schedule_redial(NodeId peer) {
  Link& link = get_link(peer);
  if (!link.is_requested || std::exchange(link.is_redial_scheduled, true)) return;
  const Duration delay = std::min(redial_delay_max, redial_delay_min * (1 << std::min(link.redial_count++, 16U)));
  // Jitter spreads the handshakes of the many nodes that lose one peer at the same time.
  const Duration jitter(get_native_random_source().draw_uint64() % (delay / 2).count());
  scheduler_.schedule(delay - jitter, [this, peer] {
    get_link(peer).is_redial_scheduled = false;
    dial_missing_connections(peer);
  });
}

void TlsTransport::receive_event(ConnectionId id, ConnectionEvent event) {
  const auto entry = slots_.find(id);
  if (entry == slots_.end()) return;
  const SlotPtr slot = entry->second;
  if (!slot->queued_events.empty()) return slot->queued_events.push_back(std::move(event));
  if (!std::holds_alternative<MessagesReceived>(event) || !get_link(*slot->peer).up_time) {
    return handle_event(slot, std::move(event));
  }
  slot->queued_events.push_back(std::move(event));
  if (slot->peer->role != NodeRole::client) return run_member_slice(id);
  client_dispatcher_.dispatch_task(slot->address, [this, id] { return handle_next_event(id); });
}

// Deficit round-robin: a message that takes longer than a slice costs its connection as many later ones.
void TlsTransport::run_member_slice(ConnectionId id) {
  const auto entry = slots_.find(id);
  if (entry == slots_.end()) return;
  const SlotPtr slot = entry->second;
  const auto start_time = std::chrono::steady_clock::now();
  std::chrono::nanoseconds used_duration = slot->excess_duration;
  bool has_events = true;
  while (has_events && used_duration < member_slice_duration) {
    has_events = handle_next_event(id);
    used_duration = slot->excess_duration + (std::chrono::steady_clock::now() - start_time);
  }
  slot->excess_duration =
      std::clamp<std::chrono::nanoseconds>(used_duration - member_slice_duration, 0ns, TimeBudget::delay_max);
  if (has_events) protocol_loop_.post([this, id] { run_member_slice(id); });
}

bool TlsTransport::handle_next_event(ConnectionId id) {
  const auto entry = slots_.find(id);
  if (entry == slots_.end()) return false;
  const SlotPtr slot = entry->second;
  if (const auto* messages = std::get_if<MessagesReceived>(&slot->queued_events.front())) {
    deliver_frame(slot, messages->frames[slot->delivered_frame_count++]);
    if (slot->peer->role == NodeRole::client) record_client_activity(*slot);
    if (slot->delivered_frame_count < messages->frames.size()) return true;
    slot->delivered_frame_count = 0;
    slot->connection->release_backlog(messages->backlog_size);
  } else {
    handle_event(slot, std::move(slot->queued_events.front()));
  }
  slot->queued_events.pop_front();
  return !slot->queued_events.empty();
}

void TlsTransport::handle_event(const SlotPtr& slot, ConnectionEvent event) {
  const auto handle_hello = [&](const Hello& hello) {
    const Status status = select_connection(slot, hello);
    status ? report_link_up(*slot->peer) : refuse_connection(slot, status.error());
  };
  std::visit(
      Overloaded{[&](const PeerAuthenticated& authenticated) { handle_authentication(slot, authenticated); },
                 handle_hello, [&](MessagesReceived& messages) { slot->early_messages.push_back(std::move(messages)); },
                 [&](const ConnectionFailed& failure) { handle_failure(slot, failure); }},
      event);
}

void TlsTransport::handle_authentication(const SlotPtr& slot, PeerAuthenticated authenticated) {
  auto& [peer, key] = authenticated;
  if (key && peer != bootstrap_peer && environment_.membership.get_chain()->get_identity_key(peer) != *key) {
    return refuse_connection(slot, {"peer_unknown", "the key has left the membership during the handshake"});
  }
  const auto is_used = [this](uint32_t index) { return links_.contains({NodeRole::client, index}); };
  if (peer.role == NodeRole::client) peer.index = allocate_index(next_client_index_, is_used);
  slot->peer = peer;
  slot->peer_key = key;
  if (!is_selector(peer)) send_hello(*slot);
}

Status TlsTransport::select_connection(const SlotPtr& slot, const Hello& hello) {
  const NodeId peer = *slot->peer;
  if (!slot->is_dialled) slot->kind = hello.kind;
  if (slot->kind > get_connection_kinds(peer).back()) {
    return make_error("channel_forbidden", "only two producers have a bulk connection");
  }
  Link& link = get_link(peer);
  const uint64_t local_session_id = is_selector(peer) ? link.local_session_id : slot->local_session_id;
  if (local_session_id != link.local_session_id || hello.session_id != link.remote_session_id) {
    close_link(peer, hello.session_id != link.remote_session_id
                         ? Error{replaced_code, "a newer connection with the same key replaces the link"}
                         : Error{closed_code, "a newer connection replaces the link"});
    link.local_session_id = local_session_id;
    link.remote_session_id = hello.session_id;
  }
  if (link.selected[slot->kind]) return make_error(duplicate_code, "the link already has this connection");
  link.selected[slot->kind] = slot;
  if (peer == bootstrap_peer) finish_bootstrap_dials(slot);
  if (slot->is_dialled) link.dialling[slot->kind] = nullptr;
  handshake_quota_.remove_connection(slot->id);
  if (peer.role == NodeRole::client) admit_client(*slot);
  if (is_selector(peer)) send_hello(*slot);
  return {};
}

void TlsTransport::admit_client(const Slot& slot) {
  schedule_client_input_check();
  const auto evicted_id = client_quota_.add_connection(slot.id, slot.address);
  if (!evicted_id) return;
  refuse_connection(SlotPtr(slots_.at(*evicted_id)),
                    {"too_many_clients", fmt::format("the limit of {} clients is reached", options_.client_count_max)});
}

void TlsTransport::record_client_activity(Slot& slot) {
  client_quota_.mark_active(slot.id);
  if (slot.has_client_grant || !options_.is_client_authenticated) return;
  slot.has_client_grant = options_.is_client_authenticated(*slot.peer);
  if (slot.has_client_grant) client_quota_.mark_authenticated(slot.id);
}

void TlsTransport::limit_client_queues() {
  unchecked_client_size_ = 0;
  for (const SlotPtr& slot :
       list_excess_clients(&Connection::get_output_memory_size, options_.client_queued_size_max)) {
    const size_t size = slot->connection->get_queued_size();
    refuse_connection(slot, {"client_too_slow", fmt::format("the client has not read {} bytes", size)});
  }
}

void TlsTransport::schedule_client_input_check() {
  if (std::exchange(is_input_check_scheduled_, true)) return;
  scheduler_.schedule(client_input_check_interval, [this] {
    is_input_check_scheduled_ = false;
    for (const SlotPtr& slot : list_excess_clients(&Connection::get_input_memory_size, client_input_size_max)) {
      refuse_connection(slot, {"overloaded", fmt::format("the unhandled requests of all clients exceed {} bytes",
                                                         client_input_size_max)});
    }
    if (!list_client_slots().empty()) schedule_client_input_check();
  });
}

std::vector<TlsTransport::SlotPtr> TlsTransport::list_client_slots() const {
  std::vector<SlotPtr> slots;
  const auto end = links_.lower_bound(bootstrap_peer);
  for (auto link = links_.lower_bound({NodeRole::client, 0}); link != end; ++link) {
    if (const SlotPtr& slot = link->second.selected[ConnectionKind::control]) slots.push_back(slot);
  }
  return slots;
}

std::vector<TlsTransport::SlotPtr> TlsTransport::list_excess_clients(size_t (Connection::*get_size)() const,
                                                                     size_t total_size_max) const {
  std::multimap<size_t, SlotPtr> slots_by_size;
  for (const SlotPtr& slot : list_client_slots()) slots_by_size.emplace(std::invoke(get_size, *slot->connection), slot);
  std::vector<SlotPtr> excess_slots;
  size_t total_size = 0;
  for (const auto& [size, slot] : slots_by_size) {
    total_size += size;
    if (total_size > total_size_max) excess_slots.push_back(slot);
  }
  return excess_slots;
}

void TlsTransport::send_hello(Slot& slot) {
  slot.local_session_id = get_link(*slot.peer).local_session_id;
  slot.connection->send_hello(
      {.chain_id = environment_.chain.chain_id, .kind = slot.kind, .session_id = slot.local_session_id});
}

void TlsTransport::report_link_up(NodeId peer) {
  // The handler must see a replaced link go down first, and may close the new one in that call.
  report_disconnections();
  const auto entry = links_.find(peer);
  if (entry == links_.end()) return;
  Link& link = entry->second;
  if (!std::ranges::all_of(get_connection_kinds(peer), [&](auto kind) { return link.selected[kind] != nullptr; }))
    return;
  link.up_time = scheduler_.get_time();
  link.last_dial_error_code = {};
  if (peer.role < NodeRole::client) info_log_.write_line("connected to {}", format_node_id(peer));
  const SlotsByKind slots = link.selected;
  handler_->on_connected(peer);
  for (const SlotPtr& slot : slots) {
    if (!slot) continue;
    for (MessagesReceived& messages : std::exchange(slot->early_messages, {}))
      receive_event(slot->id, std::move(messages));
  }
}

void TlsTransport::deliver_frame(const SlotPtr& slot, const Frame& frame) {
  const auto channel = static_cast<Channel>(frame.type);
  const Status status =
      get_connection_kind(channel) == slot->kind
          ? handler_->on_message(*slot->peer, channel, frame.payload)
          : make_error("channel_forbidden", "channel {} belongs on the other connection", static_cast<int>(channel));
  if (!status && !slot->is_removed) refuse_connection(slot, status.error());
}

void TlsTransport::refuse_connection(const SlotPtr& slot, const Error& error) {
  slot->connection->close(error, false);
  handle_failure(slot, {error, FailureOrigin::local});
}

void TlsTransport::handle_failure(const SlotPtr& slot, const ConnectionFailed& failure) {
  log_failure(*slot, failure);
  if (options_.on_peer_error && slot->peer && failure.origin == FailureOrigin::peer)
    protocol_loop_.post([this, peer = *slot->peer, error = failure.error] { options_.on_peer_error(peer, error); });
  remove_slot(slot);
  const auto entry = slot->peer ? links_.find(*slot->peer) : links_.end();
  if (entry == links_.end()) return;
  Link& link = entry->second;
  if (link.selected[slot->kind] == slot) {
    if (failure.error.code == replaced_code && slot->kind == ConnectionKind::control) record_replacement();
    end_session(*slot->peer, {closed_code, "the link's other connection failed"});
  } else if (link.dialling[slot->kind] == slot) {
    link.dialling[slot->kind] = nullptr;
    schedule_redial(*slot->peer);
  }
}

void TlsTransport::record_replacement() {
  replacement_times_.push_back(scheduler_.get_time());
  if (replacement_times_.size() > conflict_replacement_count_min) replacement_times_.pop_front();
  if (is_key_in_use_twice()) warning_log_.write_line("another process uses the same key; stop one of the two");
}

bool TlsTransport::is_key_in_use_twice() const {
  return replacement_times_.size() == conflict_replacement_count_min &&
         scheduler_.get_time() < replacement_times_.front() + conflict_window;
}

void TlsTransport::log_failure(const Slot& slot, const ConnectionFailed& failure) {
  const auto& [code, message] = failure.error;
  if (code == duplicate_code) return;
  if (slot.is_dialled && std::exchange(get_link(*slot.peer).last_dial_error_code, code) == code) return;
  const bool is_routine = failure.origin == FailureOrigin::network || code == closed_code || code == replaced_code;
  if (is_routine && (!slot.peer || slot.peer->role == NodeRole::client)) return;
  if ((code == closed_code || code == replaced_code) && slot.peer == bootstrap_peer) return;
  constexpr std::array outcomes_by_origin{"failed", "closed by this node", "closed by the peer"};
  (is_routine ? info_log_ : warning_log_)
      .write_line("connection with {} at {} {}: {}: {}", slot.peer ? format_node_id(*slot.peer) : "an unknown peer",
                  slot.address, outcomes_by_origin.at(static_cast<size_t>(failure.origin)), code, message);
}

void TlsTransport::close_link(NodeId peer, const Error& reason) {
  Link& link = get_link(peer);
  if (link.selected[ConnectionKind::control] || link.selected[ConnectionKind::bulk]) schedule_redial(peer);
  close_slots(link.selected, reason);
  if (!std::exchange(link.up_time, std::nullopt)) return;
  unreported_disconnections_.push_back(peer);
  protocol_loop_.post([this] { report_disconnections(); });
}

void TlsTransport::end_session(NodeId peer, const Error& reason) {
  Link& link = get_link(peer);
  // A link that breaks at once, as when the peer refuses its first message, keeps backing off.
  if (link.up_time && scheduler_.get_time() - *link.up_time >= redial_delay_max) link.redial_count = 0;
  close_link(peer, reason);
  link.local_session_id = get_native_random_source().draw_uint64();
  if (peer.role == NodeRole::client) links_.erase(peer);
}

void TlsTransport::close_slots(SlotsByKind& slots, const Error& reason) {
  for (const SlotPtr& slot : std::exchange(slots, {})) {
    if (!slot || slot->is_removed) continue;
    const bool is_flushing =
        slot->peer->role != NodeRole::client || slot->connection->get_output_memory_size() <= client_flush_size_max;
    slot->connection->close(reason, is_flushing);
    remove_slot(slot);
  }
}

void TlsTransport::remove_slot(const SlotPtr& slot) {
  slot->is_removed = true;
  slots_.erase(slot->id);
  handshake_quota_.remove_connection(slot->id);
  client_quota_.remove_connection(slot->id);
  closing_connections_.push_back(slot->connection);
  if (closing_connections_.size() <= closing_connection_count_max) return;
  if (const auto connection = closing_connections_.front().lock()) connection->abort();
  closing_connections_.pop_front();
}

void TlsTransport::report_disconnections() {
  while (!unreported_disconnections_.empty()) {
    const NodeId peer = unreported_disconnections_.front();
    unreported_disconnections_.pop_front();
    handler_->on_disconnected(peer);
  }
}

}  // namespace proofledger
