#pragma once

#include <functional>

#include "access/policy.hpp"
#include "api/messages.hpp"
#include "base/time_range.hpp"
#include "history/outcome_index.hpp"
#include "history/remote_reads.hpp"
#include "net/http.hpp"
#include "runtime/node.hpp"
#include "runtime/runtime.hpp"
#include "sessions/account_read.hpp"
#include "sessions/local_session_events.hpp"
#include "sessions/outcome_feed.hpp"
#include "sessions/settings.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

class TimestampIndex;

/// The producer's block pipeline, as clients see it. Called on the protocol thread.
class IngressHost {
 public:
  virtual ~IngressHost() = default;

  /// Returns false until the producer has caught up after its start, and while it lags behind finality.
  virtual bool has_caught_up() const = 0;
  /// Returns true if the executor has a final state, however old.
  virtual bool has_final_state() const { return has_caught_up(); }
  /// Returns the lowest and the highest wall clock of the live holders, if known.
  virtual std::optional<TimeRange> find_clock_range() const = 0;
  /// Returns their median, by which blocks are stamped.
  virtual uint64_t get_median_time_ms() const = 0;
  /// Returns true if the producer has caught up, and other holders have recently confirmed its state.
  virtual bool is_ready() const = 0;
  /// Also holds for a short time afterwards, while the clients move to other producers.
  virtual bool accepts_submissions() const { return is_ready(); }
  /// Calls `on_done(true)` once the executor has finalized the blocks that other holders knew to be final after this
  /// call, or `on_done(false)` after a timeout.
  virtual void confirm_state(std::function<void(bool is_confirmed)> on_done) = 0;
  /// The same with a certificate for `challenge`, whose heads the executor has finalized.
  virtual void certify_state(const Hash& challenge, CertificateHandler on_done) = 0;
  /// Returns how many more transactions the lane accepts now; 0 once the unproven tail is at its limit.
  virtual size_t get_lane_capacity() const = 0;
  /// The same within the delay that a backlog may add.
  virtual size_t get_admission_credits() const = 0;
  /// Returns true if `delta` must wait, because it removes a holder whose blocks too few others have.
  virtual bool removes_needed_copies(const MembershipDelta& delta) const = 0;
  /// Orders transactions whose signatures were verified.
  virtual void append_to_lane(std::vector<Transaction> transactions) = 0;
  /// Its finalized height is that of the last ClientService::on_block_finalized().
  virtual const Executor& get_executor() const = 0;
  /// Returns the executor's store. The executor throws IdPageError if it cannot read one of its pages.
  virtual std::shared_ptr<const IdStore> get_id_store() const = 0;
  /// Makes the executed accounts exactly those at the executed height, until the end of the current event.
  virtual void finish_running_block() {}
  /// Proves an account against the state at the executor's finalized height at the time of the call. There is no proof
  /// if a page of ids cannot be read.
  virtual void prove_account(AccountId account_id, Nonce first_nonce,
                             std::function<void(std::optional<AccountProof>)> on_done) = 0;
  /// See Pipeline::share_prover().
  virtual void share_prover(std::function<void(AccountProverPtr)> on_done) = 0;
  /// Like prove_account(), for ids of an existing account.
  virtual void prove_ids(AccountId account_id, std::vector<PaymentId> ids,
                         std::function<void(std::optional<IdProof>)> on_done) = 0;
  /// Reports that the stored copy of a final block is missing or corrupt.
  virtual void request_repair(const BlockKey& key) = 0;
  /// Passes on the unverified proof of a ConflictReport.
  virtual void report_conflict(const FinalityProof&) {}
};

/// Fetches the pending reads from other holders, and calls back when the query should run again.
using FetchRemoteReads = std::function<void(RemoteReadsPtr, Callback)>;

/// Serves clients: admits their transactions, delivers receipts and answers queries. It also feeds the outcome index.
/// The producer passes on the link events and messages of clients. The module `ingress` implements it.
class ClientService : public TransportHandler {
 public:
  struct Dependencies {
    Runtime runtime;
    const ChainContext& chain;
    const IngressSettings& settings;
    const HeaderStore& header_store;
    const BlockStore& block_store;
    OutcomeIndex& outcome_index;
    IngressHost& host;
    std::filesystem::path data_directory;
    /// Null on a holder that keeps every block.
    FetchRemoteReads fetch_remote_reads;
  };

  /// Reports, by ascending height, each executed block that has custody.
  virtual void on_block_pending(const ExecutedBlockPtr& block) = 0;
  /// Withdraws the pending blocks above `height`.
  virtual void on_rolled_back(Height height) = 0;
  /// Reports every final block by ascending height, starting after the loaded snapshot, so also blocks that the index
  /// already has. The block may not have been reported as pending. Its certificate is in the header store.
  /// The host's executor has finalized the block before this call.
  virtual void on_block_finalized(const CommittedBlockPtr& block) = 0;
  /// Queues a final block for an index that lags because the producer skipped blocks. It must be the next one.
  virtual void index_old_block(const CommittedBlockPtr& block) = 0;
  /// Calls `on_done` once the index has durably stored every block finalized so far.
  virtual void flush_index(Callback on_done) = 0;
  /// Returns the number of transactions in final blocks that await indexing. A replaying producer bounds it.
  virtual size_t get_index_backlog() const = 0;
  virtual TimestampIndex& get_timestamp_index() = 0;

  /// The daemon calls this once, before it accepts a connection. A service in the simulator admits anonymous clients.
  virtual void set_access_policy_source(AccessPolicySource get_policy) = 0;
  /// See authenticate_http_request().
  virtual Result<GrantPtr> authenticate(const HttpRequest& request) = 0;
  /// Returns true if `client` has an open session with a valid token or with anonymous access.
  virtual bool is_authenticated(NodeId client) = 0;
  /// Fails unless is_authenticated().
  virtual Result<GrantPtr> find_grant(NodeId client) = 0;
  /// Opens a session without a transport connection, for the HTTP API. End it with on_disconnected().
  virtual NodeId open_local_session(GrantPtr grant, LocalSessionEvents events) = 0;
  /// Checks the read against the scope and the quota of its grant, and serves it without a session.
  virtual void read_account(AccountRead read) = 0;
  /// Returns the answer to a StatusQuery.
  virtual StatusAnswer get_heights() const = 0;
  virtual OutcomeFeed& get_outcome_feed() = 0;
  virtual const Executor& get_executor() const = 0;
  virtual std::shared_ptr<const IdStore> get_id_store() const = 0;
  virtual const HeaderStore& get_header_store() const = 0;
  virtual const Hash& get_chain_id() const = 0;
  /// See HeaderStore::get_pruned_hint().
  virtual std::string get_pruned_hint() const = 0;
  /// Returns how many new transactions the session can submit now without a refusal as `overloaded`.
  virtual size_t get_submit_capacity(NodeId client) const = 0;
  /// Checks the request against the scope and the quota of the session, then serves it.
  virtual Status handle_request(NodeId client, ClientRequest request) = 0;

  /// Returns true if an admitted transaction still awaits its receipt or refusal.
  virtual bool has_open_submissions() const = 0;
  /// Refuses those transactions as not_ready, so that their clients ask another producer. They may still execute.
  virtual void refuse_open_submissions() = 0;
  /// Returns true if an admitted transaction with `key` still awaits its receipt or refusal.
  virtual bool is_awaited(const TransactionKey& key) = 0;
  /// Refuses the admitted transaction with `key` and `hash` to every client that has submitted it.
  virtual void refuse_submission(const TransactionKey& key, const Hash& hash, RefusalReason reason) = 0;
  virtual void add_status(NodeStatus& status) const = 0;
};

}  // namespace proofledger
