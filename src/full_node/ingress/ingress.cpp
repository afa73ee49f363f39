#include "ingress/ingress.hpp"

#include <limits>

#include "admission/admission.hpp"
#include "ingress/chain_activity.hpp"
#include "ingress/request_gate.hpp"
#include "queries/account_reader.hpp"
#include "queries/block_feed.hpp"
#include "queries/query_server.hpp"
#include "queries/status_reader.hpp"

namespace proofledger {
namespace {

/// Holds the largest valid request, and is checked before anything is decoded.
constexpr size_t request_size_max = size_t{1} << 20;
constexpr Height height_max = std::numeric_limits<Height>::max();

Status check_request_limit(std::string_view unit, size_t count, size_t count_max) {
  if (count > count_max) {
    return make_error("request_too_large", "request has {} {}, expected at most {}", count, unit, count_max);
  }
  return {};
}

class ClientServiceImplementation final : public ClientService, public StatusService {
 public:
  explicit ClientServiceImplementation(const Dependencies& dependencies)
      : chain_id_(dependencies.chain.chain_id),
        outcome_index_(dependencies.outcome_index),
        host_(dependencies.host),
        activity_(dependencies),
        sessions_(dependencies.runtime),
        reader_(dependencies),
        index_writer_(dependencies, reader_.get_timestamps()),
        feed_(dependencies, reader_.get_timestamps()),
        lookup_(dependencies, sessions_, reader_, index_writer_),
        registrars_(dependencies, reader_, lookup_),
        gate_(dependencies.runtime.scheduler, sessions_, registrars_),
        delivery_(dependencies, sessions_, lookup_),
        admission_(dependencies, sessions_, delivery_),
        queries_(dependencies, sessions_, reader_, lookup_, std::bind_front(&RequestGate::charge_transactions, &gate_)),
        accounts_(dependencies, sessions_.get_query_budget()),
        statuses_(dependencies, sessions_.get_query_budget(), reader_, lookup_) {}

  void on_connected(NodeId peer) override { gate_.open_remote_session(peer); }
  void on_disconnected(NodeId peer) override { sessions_.close_session(peer); }

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    if (channel != Channel::client) {
      return make_error("channel_not_allowed", "{} sent a message on channel {}, expected the client channel",
                        format_node_id(peer), static_cast<int>(channel));
    }
    PROOFLEDGER_RETURN_IF_ERROR(check_request_limit("bytes", message.size(), request_size_max));
    auto request = decode<ClientRequest>(message);
    PROOFLEDGER_RETURN_IF_ERROR(request);
    return handle_request(peer, std::move(*request));
  }

  void set_access_policy_source(AccessPolicySource get_policy) override {
    gate_.set_policy_source(std::move(get_policy));
  }
  Result<GrantPtr> authenticate(const HttpRequest& request) override { return gate_.authenticate_http(request); }
  bool is_authenticated(NodeId client) override { return find_grant(client).has_value(); }
  Result<GrantPtr> find_grant(NodeId client) override {
    if (!sessions_.is_open(client)) return make_error("session_closed", "{} has no session", format_node_id(client));
    return sessions_.get_identity(client).grant;
  }

  NodeId open_local_session(GrantPtr grant, LocalSessionEvents events) override {
    return gate_.open_local_session(std::move(grant), std::move(events));
  }

  OutcomeFeed& get_outcome_feed() override { return feed_; }
  void read_account(AccountRead read) override {
    std::optional<QueryError> error = gate_.check_query(*read.grant, read.query);
    error ? accounts_.refuse_read(std::move(read), std::move(*error)) : accounts_.add_read(std::move(read));
  }
  void read_status(StatusRead read) override {
    std::optional<QueryError> error = gate_.check_query(*read.grant, read.query);
    error ? statuses_.refuse_read({std::move(read)}, std::move(*error)) : statuses_.add_read({std::move(read)});
  }

  const HeaderStore& get_header_store() const override { return reader_.get_stores().header_store; }
  const Hash& get_chain_id() const override { return chain_id_; }
  std::string get_pruned_hint() const override { return reader_.get_stores().header_store.get_pruned_hint(); }

  const Executor& get_executor() const override { return host_.get_executor(); }
  std::shared_ptr<const IdStore> get_id_store() const override { return host_.get_id_store(); }

  StatusAnswer get_heights() const override {
    const Executor& executor = host_.get_executor();
    return {host_.is_ready(), executor.get_executed_height(), executor.get_finalized_height()};
  }

  size_t get_submit_capacity(NodeId client) const override { return admission_.get_available_count(client); }

  Status handle_request(NodeId client, ClientRequest request) override {
    if (!sessions_.is_open(client)) return make_error("session_closed", "{} has no session", format_node_id(client));
    if (const auto* authentication = std::get_if<AuthenticateRequest>(&request)) {
      gate_.authenticate_session(client, authentication->token);
      return {};
    }
    if (std::holds_alternative<StaleReadsRequest>(request)) {
      sessions_.get_identity(client).allows_stale_reads = true;
      return {};
    }
    if (auto* submission = std::get_if<SubmitRequest>(&request)) {
      PROOFLEDGER_RETURN_IF_ERROR(
          check_request_limit("transactions", submission->transactions.size(), submit_transaction_count_max));
      gate_.filter_transactions(client, submission->transactions);
      admission_.admit_transactions(client, *submission);
      return {};
    }
    auto& query_request = std::get<QueryRequest>(request);
    if (const auto* query = std::get_if<AccountsQuery>(&query_request.query)) {
      PROOFLEDGER_RETURN_IF_ERROR(
          check_request_limit("account ids", query->account_ids.size(), query_account_count_max));
    }
    if (auto error = gate_.check_query(client, query_request.query)) {
      sessions_.send_message(client, encode_answer(query_request.request_id, std::move(*error)));
    } else {
      queries_.answer_query(client, std::move(query_request));
    }
    return {};
  }

  void on_block_pending(const ExecutedBlockPtr& block) override {
    lookup_.add_pending_block(block);
    delivery_.handle_pending_block(*block);
  }

  void on_rolled_back(Height height) override {
    lookup_.retain_pending_blocks(0, height);
    delivery_.handle_rollback();
    registrars_.catch_up_scopes();
    feed_.handle_replaced_state();
  }

  void on_block_finalized(const CommittedBlockPtr& block) override {
    index_writer_.add_block(block);
    // The feed matches the block with the accounts that it opens too.
    registrars_.add_final_block(*block);
    feed_.add_final_block(block);
    lookup_.retain_pending_blocks(block->header.height + 1, height_max);
    const std::vector<SkippedSubmission> skipped = delivery_.handle_final_block(block);
    admission_.handle_final_block(*block);
    admission_.refuse_skipped_submissions(skipped);
    activity_.add_final_block(block->header);
  }

  void index_old_block(const CommittedBlockPtr& block) override { index_writer_.add_block(block); }
  void flush_index(Callback on_done) override {
    registrars_.flush_scopes([this, on_done = std::move(on_done)] { index_writer_.flush_index(on_done); });
  }
  size_t get_index_backlog() const override { return index_writer_.get_backlog_transaction_count(); }
  TimestampIndex& get_timestamp_index() override { return reader_.get_timestamps(); }

  bool has_open_submissions() const override {
    return delivery_.has_unsent_receipts() || admission_.has_waiting_transactions();
  }
  void refuse_open_submissions() override { delivery_.refuse_all_subscriptions(); }
  bool is_awaited(const TransactionKey& key) override { return delivery_.has_subscription(key); }
  void refuse_submission(const TransactionKey& key, const Hash& hash, RefusalReason reason) override {
    delivery_.refuse_subscriptions({key, hash}, reason);
  }

  void add_status(NodeStatus& status) const override {
    status.numbers["indexed_height"] = outcome_index_.get_indexed_height();
    status.numbers["index_backlog_transactions"] = get_index_backlog();
    gate_.add_status(status);
    activity_.add_status(status);
    sessions_.add_status(status);
    feed_.add_status(status);
    delivery_.add_status(status);
    admission_.add_status(status);
    queries_.add_status(status);
    accounts_.add_status(status);
    statuses_.add_status(status);
  }

 private:
  const Hash chain_id_;
  const OutcomeIndex& outcome_index_;
  const IngressHost& host_;
  ChainActivity activity_;
  ClientSessions sessions_;
  FinalBlockReader reader_;
  IndexWriter index_writer_;
  BlockFeed feed_;
  ReceiptLookup lookup_;
  RegistrarIndex registrars_;
  RequestGate gate_;
  ReceiptDelivery delivery_;
  Admission admission_;
  QueryServer queries_;
  AccountReader accounts_;
  StatusReader statuses_;
};

}  // namespace

std::unique_ptr<ClientService> create_client_service(const ClientService::Dependencies& dependencies) {
  return std::make_unique<ClientServiceImplementation>(dependencies);
}

}  // namespace proofledger
