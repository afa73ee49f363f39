#include "sessions/client_sessions.hpp"

#include "base/index_allocation.hpp"
#include "net/message_memory.hpp"

namespace proofledger {
namespace {

/// For all sessions together, in addition to the transport's queues.
constexpr size_t total_backlog_size_max = size_t{128} << 20;
constexpr Duration backlog_retry_interval = 10ms;

uint32_t get_retry_delay_ms(RefusalReason reason) {
  if (!is_retryable(reason)) return 0;
  return reason == RefusalReason::overloaded ? 100 : 250;
}

}  // namespace

void ClientSessions::open_remote_session(NodeId client, SessionIdentity identity) {
  sessions_[client].identity = std::move(identity);
}

NodeId ClientSessions::open_local_session(GrantPtr grant, LocalSessionEvents events) {
  // The transport assigns the indexes of the role `client`, so a local session has the role of its own process.
  const auto is_used = [this](uint32_t index) { return sessions_.contains(make_producer_id(index)); };
  const NodeId client = make_producer_id(allocate_index(next_local_index_, is_used));
  const bool has_token = grant->token_id.has_value();
  sessions_.emplace(client, Session{.identity = {std::move(grant), has_token},
                                    .local_events = std::make_shared<const LocalSessionEvents>(std::move(events))});
  return client;
}

void ClientSessions::close_session(NodeId client) {
  if (const auto session = sessions_.extract(client)) total_backlog_size_ -= session.mapped().backlog_size;
}

void ClientSessions::end_sessions_if(const std::function<bool(const SessionIdentity&)>& is_invalid) {
  for (auto next = sessions_.begin(); next != sessions_.end();) {
    auto& [client, session] = *next++;
    if (!is_invalid(session.identity)) continue;
    session.local_events ? end_local_session(client) : disconnect_client(client);
  }
}

void ClientSessions::end_local_session(NodeId client) {
  const Error error{"unauthenticated", "the token was revoked or has expired"};
  if (!std::exchange(get_identity(client).grant, tl::unexpected(error))) return;
  runtime_.scheduler.schedule({}, [this, client, error] {
    if (!is_open(client)) return;
    // A copy, because the handler may close its session.
    const auto on_unauthenticated = sessions_.at(client).local_events->on_unauthenticated;
    on_unauthenticated(error);
  });
}

QuotaOwnerLookup ClientSessions::get_owner_lookup() const {
  return [this](NodeId client) -> QuotaOwner {
    const auto session = sessions_.find(client);
    if (session == sessions_.end()) return client;
    const Result<GrantPtr>& grant = session->second.identity.grant;
    return grant && (*grant)->token_id ? QuotaOwner(*(*grant)->token_id) : client;
  };
}

bool ClientSessions::is_congested(NodeId client) const {
  const auto session = sessions_.find(client);
  return session != sessions_.end() && !session->second.backlog.empty();
}

void ClientSessions::send_message(NodeId client, SharedBytes message) {
  const auto entry = sessions_.find(client);
  if (entry == sessions_.end()) return;
  Session& session = entry->second;
  if (session.local_events) {
    runtime_.scheduler.schedule({}, [this, client, message] { deliver_locally(client, *message); });
    return;
  }
  if (session.backlog.empty()) {
    if (runtime_.transport.send(client, Channel::client, message)) return;
    schedule_backlog_retry(client);
  }
  const size_t size = get_message_memory_size(*message);
  session.backlog_size += size;
  total_backlog_size_ += size;
  session.backlog.push_back(std::move(message));
  while (total_backlog_size_ > total_backlog_size_max) disconnect_slowest_client();
}

void ClientSessions::send_responses(NodeId client, ResponseBatch responses) {
  for (SharedBytes& message : responses.messages) send_message(client, std::move(message));
  for (const SubmittedTransaction& transaction : responses.unavailable_transactions) {
    send_refusal(client, transaction, RefusalReason::not_ready);
  }
  for (const SubmittedTransaction& transaction : responses.pruned_transactions) {
    send_refusal(client, transaction, RefusalReason::pruned);
  }
}

void ClientSessions::send_refusal(NodeId client, const SubmittedTransaction& transaction, RefusalReason reason) {
  const auto session = sessions_.find(client);
  if (session == sessions_.end()) return;
  ++refusal_counts_.at(static_cast<size_t>(reason));
  std::vector<Refusal>& refusals = session->second.refusals;
  if (refusals.empty()) runtime_.scheduler.schedule({}, [this, client] { flush_refusals(client); });
  refusals.push_back({transaction.key, transaction.hash, reason, get_retry_delay_ms(reason)});
  if (refusals.size() == submit_transaction_count_max) flush_refusals(client);
}

void ClientSessions::send_refusals(NodeId client, std::span<const Transaction> transactions, RefusalReason reason) {
  const std::vector<Hash> hashes = hash_transactions(transactions);
  for (size_t index = 0; index < transactions.size(); ++index) {
    send_refusal(client, {get_transaction_key(transactions[index]), hashes[index]}, reason);
  }
}

void ClientSessions::add_status(NodeStatus& status) const {
  status.numbers["ingress_sessions"] = sessions_.size();
  status.numbers["ingress_send_backlog_bytes"] = total_backlog_size_;
  status.numbers["ingress_slow_clients_disconnected_total"] = slow_client_count_;
  for (size_t index = 0; index < refusal_counts_.size(); ++index) {
    const char* name = get_refusal_name(static_cast<RefusalReason>(index));
    status.numbers[fmt::format("ingress_refused_{}_total", name)] = refusal_counts_[index];
  }
}

void ClientSessions::flush_refusals(NodeId client) {
  const auto session = sessions_.find(client);
  if (session == sessions_.end() || session->second.refusals.empty()) return;
  send_message(client, encode_response(RefusalNotice{std::exchange(session->second.refusals, {})}));
}

void ClientSessions::deliver_locally(NodeId client, const Bytes& message) {
  const auto session = sessions_.find(client);
  if (session == sessions_.end() || !session->second.identity.grant) return;
  // A copy, because the handler may close its session.
  const std::shared_ptr<const LocalSessionEvents> events = session->second.local_events;
  const TimePoint start_time = runtime_.scheduler.get_time();
  const ClientResponse response = decode<ClientResponse>(message).value();
  events->on_response(response, message.size());
  // Look-ups and refusals do not wait for the budget, so charging them would starve the queries that do.
  if (const auto* query = std::get_if<QueryResponse>(&response); query != nullptr &&
                                                                 !std::holds_alternative<LookupAnswer>(query->answer) &&
                                                                 !std::holds_alternative<QueryError>(query->answer)) {
    query_budget_.charge_interval(start_time, runtime_.scheduler.get_time());
  }
}

void ClientSessions::schedule_backlog_retry(NodeId client) {
  runtime_.scheduler.schedule(backlog_retry_interval, [this, client] { send_backlog(client); });
}

void ClientSessions::send_backlog(NodeId client) {
  const auto entry = sessions_.find(client);
  if (entry == sessions_.end()) return;
  Session& session = entry->second;
  while (!session.backlog.empty() && runtime_.transport.send(client, Channel::client, session.backlog.front())) {
    const size_t size = get_message_memory_size(*session.backlog.front());
    session.backlog_size -= size;
    total_backlog_size_ -= size;
    session.backlog.pop_front();
  }
  if (!session.backlog.empty()) schedule_backlog_retry(client);
}

void ClientSessions::disconnect_client(NodeId client) {
  close_session(client);
  runtime_.transport.disconnect(client);
}

void ClientSessions::disconnect_slowest_client() {
  const auto slowest =
      std::ranges::max_element(sessions_, {}, [](const auto& entry) { return entry.second.backlog_size; });
  const NodeId client = slowest->first;
  runtime_.logger.warn("disconnecting {}, which has not read {} bytes of responses", format_node_id(client),
                       slowest->second.backlog_size);
  ++slow_client_count_;
  disconnect_client(client);
}

}  // namespace proofledger
