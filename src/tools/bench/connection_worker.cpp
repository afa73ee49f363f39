#include "bench/connection_worker.hpp"

#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "api/batch_json.hpp"
#include "api/json.hpp"
#include "bench/http_submitter.hpp"
#include "chain/json_codec.hpp"
#include "ledger/effects.hpp"

namespace proofledger {
namespace {

namespace json = boost::json;
using Clock = ConnectionRecord::Clock;

/// Above the 10 s for which a node holds a submission.
constexpr Duration response_timeout = 15s;
constexpr Duration stall_check_interval = 1s;
constexpr Duration retry_delay_min = 100ms;

void require_success(const Status& status) {
  if (!status) throw std::runtime_error(status.error().message);
}

json::value parse_document(std::string_view text) {
  return json::parse(text, json::make_shared_resource<json::monotonic_resource>(2 * text.size()));
}

}  // namespace

class ConnectionWorker::AppConnection : public HttpConnection {
 public:
  AppConnection(ConnectionWorker& worker, size_t index)
      : HttpConnection(worker.loop_, worker.dependencies_.credentials, index),
        worker_(worker),
        endpoint_index_(index) {}

  void connect() {
    const std::vector<HttpEndpoint>& endpoints = worker_.dependencies_.endpoints;
    deadline_ = Clock::now() + response_timeout;
    connect_to(endpoints[endpoint_index_ % endpoints.size()], get_first_target());
  }

  void reconnect() {
    is_counted_ = false;
    is_close_planned_ = true;
    close();
    is_close_planned_ = false;
  }

  bool is_stalled(Clock::time_point now) const { return deadline_ && now > *deadline_; }

 protected:
  virtual std::string get_first_target() const = 0;
  /// Throws if the response is malformed or its receipts are wrong.
  virtual void process_response(unsigned status, std::string& body, bool is_complete) = 0;

  void handle_response(unsigned status, std::string& body, bool is_complete) final {
    try {
      process_response(status, body, is_complete);
    } catch (const std::exception&) {
      record_.record_event("invalid_response");
      close();
    }
  }

  void handle_close() override {
    deadline_.reset();
    if (!is_close_planned_) {
      record_.record_event("connection_lost");
      ++endpoint_index_;
    }
    worker_.loop_.schedule(is_close_planned_ ? 0s : worker_.draw_retry_delay(), [this] { connect(); });
  }

  /// Returns false, and closes the connection, unless the node has accepted its first request.
  bool check_first_status(unsigned status) {
    deadline_.reset();
    if (status == 200) {
      if (!std::exchange(is_counted_, true)) record_.record_connected(is_session_resumed());
      return true;
    }
    record_.record_event(fmt::format("status_{}", status));
    close();
    return false;
  }

  ConnectionWorker& worker_;
  ConnectionRecord& record_ = worker_.dependencies_.record;
  std::optional<Clock::time_point> deadline_;

 private:
  size_t endpoint_index_;
  bool is_counted_ = false;
  bool is_close_planned_ = false;
};

class ConnectionWorker::PayingConnection final : public AppConnection {
 public:
  using AppConnection::AppConnection;

  void send_transfer(Submission submission) {
    leave_idle_list();
    deadline_ = Clock::now() + response_timeout;
    submission_ = std::move(submission);
    post_json("/v1/transactions?wait=final", json::serialize(to_json(submission_->transaction)));
  }

 private:
  // The request also authenticates the connection.
  std::string get_first_target() const override { return "/servingz"; }

  void process_response(unsigned status, std::string& body, bool is_complete) override {
    if (!is_complete || (!submission_ && !check_first_status(status))) return;
    if (submission_ && !report_result(parse_document(body).as_object())) {
      repeat_transfer();
      if (status == 503) return close();
    }
    submission_.reset();
    deadline_.reset();
    idle_position_ = worker_.idle_connections_.insert(worker_.idle_connections_.end(), this);
    worker_.send_transfers();
  }

  /// Returns false if the transfer is to be submitted again.
  bool report_result(const json::object& response) {
    const Clock::time_point arrival_time = Clock::now();
    SubmissionResult result{
        .tag = submission_->tag, .status = SubmissionStatus::rejected, .transaction = submission_->transaction};
    if (const json::value* receipt_json = response.if_contains("receipt")) {
      Receipt receipt = read_receipt_json(*receipt_json).value();
      require_success(worker_.verifier_.verify_receipt(receipt));
      const bool is_same = is_same_payment(receipt.transaction, submission_->transaction);
      result.status = is_same ? SubmissionStatus::finalized : SubmissionStatus::conflict;
      result.transaction = std::move(receipt.transaction);
      result.proof = std::make_shared<const OutcomeProof>(std::move(receipt.proof));
      record_.record_receipt(result, arrival_time);
    } else {
      const json::string& code = response.at(response.contains("code") ? "code" : "status").as_string();
      record_.record_event(std::string(code));
      result.refusal = find_refusal_reason(code);
      if (!result.refusal || (is_retryable(*result.refusal) && !requires_account_change(*result.refusal))) return false;
    }
    worker_.on_results_({&result, 1});
    return true;
  }

  void repeat_transfer() {
    worker_.loop_.schedule(worker_.draw_retry_delay(), [&worker = worker_, submission = std::move(*submission_)] {
      // It goes first, because its nonce is a gap below all later ones.
      worker.queue_.push_front(submission);
      worker.send_transfers();
    });
    submission_.reset();
  }

  void leave_idle_list() {
    if (idle_position_) worker_.idle_connections_.erase(*std::exchange(idle_position_, {}));
  }

  void handle_close() override {
    leave_idle_list();
    if (submission_) repeat_transfer();
    AppConnection::handle_close();
  }

  std::optional<Submission> submission_;
  std::optional<std::list<PayingConnection*>::iterator> idle_position_;
};

class ConnectionWorker::SubscribedConnection final : public AppConnection {
 public:
  SubscribedConnection(ConnectionWorker& worker, size_t index, AccountId account_id)
      : AppConnection(worker, index), account_id_(account_id) {}

 private:
  std::string get_first_target() const override {
    return fmt::format("/v1/outcomes/events?account={}&receipts=true{}{}", account_id_,
                       cursor_.empty() ? "" : "&cursor=", cursor_);
  }

  void process_response(unsigned status, std::string& body, bool is_complete) override {
    if (deadline_ && !check_first_status(status)) return;
    const Clock::time_point arrival_time = Clock::now();
    size_t offset = 0;
    for (size_t end = 0; (end = body.find("\n\n", offset)) != std::string::npos; offset = end + 2) {
      process_event(std::string_view(body).substr(offset, end - offset + 1), arrival_time);
    }
    body.erase(0, offset);
    body.shrink_to_fit();
    if (is_complete) close();
  }

  /// Returns an empty value if the event, whose lines all end in a line feed, lacks the field.
  static std::string_view find_field(std::string_view event, std::string_view prefix) {
    while (!event.empty() && !event.starts_with(prefix)) event.remove_prefix(event.find('\n') + 1);
    return event.empty() ? event : event.substr(prefix.size(), event.find('\n') - prefix.size());
  }

  void process_event(std::string_view event, Clock::time_point arrival_time) {
    if (find_field(event, "event: ") == "outcomes") {
      const json::value page = parse_document(find_field(event, "data: "));
      if (!page.at("outcomes").as_array().empty()) verify_receipts(page.at("receipts"), arrival_time);
    }
    if (const std::string_view id = find_field(event, "id: "); !id.empty()) cursor_ = id;
  }

  void verify_receipts(const json::value& receipts, Clock::time_point arrival_time) {
    std::vector<OutcomeProof> proofs;
    for (const json::value& proof : receipts.at("proofs").as_array()) {
      require_success(worker_.verifier_.verify_outcomes(proofs.emplace_back(read_outcome_proof_json(proof).value())));
    }
    for (const json::value& row : receipts.at("results").as_array()) {
      const OutcomeProof& proof = proofs.at(row.at("proof_index").to_number<size_t>());
      const auto offset = row.at("record_index").to_number<size_t>();
      const OutcomeRecord& record = proof.records.at(offset);
      const Transaction transaction = read_transaction_json(row.at("transaction")).value();
      const OutcomePosition position{proof.finality.headers.front().height, proof.indexes[offset]};
      bool has_account = false;
      visit_statement_accounts(record, transaction,
                               [&](AccountId id, BalanceChange) { has_account |= id == account_id_; });
      if (!has_account || record.transaction_hash != hash_transaction(transaction) || position <= last_position_) {
        throw std::runtime_error("the outcome is of another account or transaction, or is repeated");
      }
      last_position_ = position;
      record_.record_pushed_outcome(account_id_, position.height, record, arrival_time);
    }
  }

  const AccountId account_id_;
  std::string cursor_;
  OutcomePosition last_position_{0, 0};
};

ConnectionWorker::ConnectionWorker(const Dependencies& dependencies) : dependencies_(dependencies) {
  loop_.post([this] { close_stalled_connections(); });
  thread_ = std::thread([this] {
    set_thread_name("connections");
    loop_.run();
  });
}

ConnectionWorker::~ConnectionWorker() {
  loop_.stop();
  thread_.join();
  loop_.shut_down();
}

void ConnectionWorker::add_connection(size_t index, std::optional<AccountId> subscribed_account) {
  loop_.post([this, index, subscribed_account] {
    if (subscribed_account) {
      connections_.push_back(std::make_unique<SubscribedConnection>(*this, index, *subscribed_account));
    } else {
      connections_.push_back(std::make_unique<PayingConnection>(*this, index));
    }
    connections_.back()->connect();
  });
}

void ConnectionWorker::submit(std::vector<Submission> submissions, const ResultHandler& on_results) {
  loop_.post([this, submissions = std::move(submissions), on_results] {
    on_results_ = on_results;
    queue_.insert(queue_.end(), submissions.begin(), submissions.end());
    send_transfers();
  });
}

void ConnectionWorker::reconnect_all() {
  loop_.post([this] {
    for (const auto& connection : connections_) connection->reconnect();
  });
}

void ConnectionWorker::send_transfers() {
  while (!queue_.empty() && !idle_connections_.empty()) {
    Submission submission = std::move(queue_.front());
    queue_.pop_front();
    idle_connections_.front()->send_transfer(std::move(submission));
  }
}

void ConnectionWorker::close_stalled_connections() {
  const Clock::time_point now = Clock::now();
  for (const auto& connection : connections_) {
    if (connection->is_stalled(now)) connection->close();
  }
  loop_.schedule(stall_check_interval, [this] { close_stalled_connections(); });
}

Duration ConnectionWorker::draw_retry_delay() {
  return retry_delay_min * (1 + (generator_() % 5));
}

}  // namespace proofledger
