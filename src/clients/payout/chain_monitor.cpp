#include "payout/chain_monitor.hpp"

#include <future>

namespace proofledger {
namespace {

constexpr Duration connection_poll_interval = 50ms;

/// Like fetch_block_hash(), but reuses `fetched_headers` if they contain `height`, and replaces them after a query.
Result<Hash> find_or_fetch_block_hash(Client& client, Height height, const std::optional<TransactionKey>& key,
                                      std::vector<BlockHeader>& fetched_headers) {
  if (key) {
    const Result<LookupAnswer> answer = client.look_up_transaction(*key);
    if (answer && answer->receipt && answer->receipt->proof.finality.headers.front().height == height)
      return hash_header(answer->receipt->proof.finality.headers.front());
  }
  // The anchor is of another history, the receipt is lost, or the producers lag.
  const auto header = std::ranges::find(fetched_headers, height, &BlockHeader::height);
  if (header != fetched_headers.end()) return hash_header(*header);
  return client.fetch_headers(height).map([&](FinalityProof proof) {
    fetched_headers = std::move(proof.headers);
    return hash_header(fetched_headers.front());
  });
}

}  // namespace

ChainMonitor::ChainMonitor(const Wallet& wallet, Client& anchor_client)
    : client_(wallet.get_client()),
      anchor_client_(anchor_client),
      confirmed_connection_count_(client_.get_connection_count()),
      confirmed_anchor_connection_count_(anchor_client_.get_connection_count()),
      wallet_(client_, wallet.get_id(), std::nullopt, wallet.get_timeout()),
      verified_connection_count_(confirmed_connection_count_) {
  client_.limit_submissions(verified_connection_count_);
  client_.start_anchor_tracking();
  anchor_client_.start_anchor_tracking();
  thread_ = std::jthread(std::bind_front(&ChainMonitor::poll_connections, this));
}

void ChainMonitor::require_used_nonces(NonceSet nonces, Height height) {
  const std::scoped_lock lock(used_nonces_mutex_);
  used_nonces_ = {std::move(nonces), height};
}

Status ChainMonitor::confirm_chain() {
  const std::scoped_lock lock(verification_mutex_);
  const uint64_t connection_count = client_.get_connection_count();
  const uint64_t anchor_connection_count = anchor_client_.get_connection_count();
  if (connection_count == confirmed_connection_count_ && anchor_connection_count == confirmed_anchor_connection_count_)
    return {};
  // An older connection may have delivered a receipt after poll_connections() verified the newest.
  Status status = verify_connections(connection_count);
  if (status) {
    confirmed_connection_count_ = connection_count;
    confirmed_anchor_connection_count_ = anchor_connection_count;
  }
  is_restore_suspected_ = !permanent_status_ || connection_count != verified_connection_count_;
  return status;
}

void ChainMonitor::poll_connections(const std::stop_token& stop_token) {
  std::unique_lock lock(verification_mutex_);
  const auto is_stopped = [&] { return stop_token.stop_requested(); };
  while (!stop_condition_.wait_for(lock, stop_token, connection_poll_interval, is_stopped)) {
    const uint64_t connection_count = client_.get_connection_count();
    if (connection_count != verified_connection_count_) std::ignore = verify_connections(connection_count);
  }
}

Status ChainMonitor::verify_connections(uint64_t connection_count) {
  PROOFLEDGER_RETURN_IF_ERROR(permanent_status_);
  const Result<bool> is_same_chain = verify_chain();
  if (is_same_chain.value_or(false)) {
    verified_connection_count_ = connection_count;
    client_.limit_submissions(connection_count);
    return {};
  }
  if (is_same_chain || is_same_chain.error().code == "unknown_account") {
    permanent_status_ = make_error("chain_mismatch",
                                   "the chain has lost final blocks that this run has read for wallet {}, as after a "
                                   "restore of the cluster",
                                   wallet_.get_id());
  } else if (is_same_chain.error().code == "timeout") {
    permanent_status_ = tl::unexpected(is_same_chain.error());
  } else {
    return tl::unexpected(is_same_chain.error());
  }
  client_.stop_submissions();
  return permanent_status_;
}

Result<bool> ChainMonitor::verify_chain() {
  for (Client* client : {&client_, &anchor_client_}) {
    for (const ChainAnchor& anchor : client->take_anchors()) {
      AnchorMap& anchors = client == &client_ && !anchor.key ? header_anchors_ : anchors_;
      anchors.try_emplace({anchor.height, anchor.header_hash}, anchor);
    }
  }
  AnchorMap unverified_anchors = anchors_;
  // A query for headers costs a hundred account proofs under a quota.
  if (!header_anchors_.empty() && !has_uninterrupted_connection())
    unverified_anchors.insert(header_anchors_.begin(), header_anchors_.end());

  std::unique_lock lock(used_nonces_mutex_);
  UsedNonces expected = used_nonces_;
  lock.unlock();
  for (const auto& [block, anchor] : unverified_anchors) {
    if (anchor.key) expected.nonces += anchor.key->nonce;
    expected.height = std::max(expected.height, anchor.height);
  }
  if (Result<bool> has_nonces = verify_used_nonces(expected); !has_nonces.value_or(false)) return has_nonces;
  // The anchors ascend, so one answer usually has the headers of all.
  std::vector<BlockHeader> fetched_headers;
  for (const auto& [block, anchor] : unverified_anchors) {
    if (Result<bool> has_block = verify_anchor(anchor, fetched_headers); !has_block.value_or(false)) return has_block;
  }
  // All are on one chain, so the highest commits to the others.
  for (AnchorMap* anchors : {&anchors_, &header_anchors_}) {
    if (!anchors->empty()) anchors->erase(anchors->begin(), std::prev(anchors->end()));
  }
  if (!anchors_.empty())
    header_anchors_.erase(header_anchors_.begin(), header_anchors_.upper_bound(anchors_.begin()->first));
  return true;
}

bool ChainMonitor::has_uninterrupted_connection() {
  std::map<uint64_t, uint32_t> connections = client_.list_connections();
  for (const auto& [block, anchor] : header_anchors_)
    connections.erase(connections.upper_bound(std::max(anchor.connection_id, verified_connection_count_)),
                      connections.end());
  // Each interval adds a connection, because a producer may be silent, or the token may be in debt there.
  std::map<uint64_t, std::future<bool>> proofs;
  while (!connections.empty() || !proofs.empty()) {
    if (!connections.empty()) {
      const auto connection = connections.extract(connections.begin());
      const auto promise = std::make_shared<std::promise<bool>>();
      proofs.emplace(connection.key(), promise->get_future());
      client_.start_query(AccountProofQuery{wallet_.get_id()}, connection.mapped(),
                          [promise](const Result<Answer>& answer) { promise->set_value(answer.has_value()); });
    }
    proofs.rbegin()->second.wait_for(connection_poll_interval);
    for (auto& [connection_id, has_proof] : proofs) {
      if (has_proof.wait_for(0s) == std::future_status::ready && has_proof.get() &&
          client_.list_connections().contains(connection_id))
        return true;
    }
    std::erase_if(proofs, [](const auto& entry) { return !entry.second.valid(); });
  }
  return false;
}

Result<bool> ChainMonitor::verify_used_nonces(const UsedNonces& expected) {
  wallet_.observe_final_height(expected.height);
  if (expected.nonces.empty() && expected.height != 0) PROOFLEDGER_RETURN_IF_ERROR(wallet_.prove_account());
  // Each proof covers the nonces up to the next omitted range, so the cost does not depend on the wallet's other
  // nonces.
  for (NonceSet nonces = expected.nonces; !nonces.empty();) {
    const Result<FinalAccount> state = wallet_.prove_account(first(nonces));
    PROOFLEDGER_RETURN_IF_ERROR(state);
    const Nonce proven_nonce = first(nonces);
    nonces -= NonceInterval(0, state->account.next_nonce);
    for (const NonceRange& range : state->account.used_nonces) nonces -= make_nonce_interval(range);
    if (contains(nonces, proven_nonce)) return false;
  }
  return true;
}

Result<bool> ChainMonitor::verify_anchor(const ChainAnchor& anchor, std::vector<BlockHeader>& fetched_headers) {
  const auto has_anchor = [&](const FinalityProof& proof) {
    return hash_header(proof.headers.front()) == anchor.header_hash;
  };
  if (anchor.key) {
    // A producer that the restore has missed still serves the lost receipt, so a second one is asked.
    const std::vector<Answer> answers = anchor_client_.collect_answers(
        LookupQuery{*anchor.key}, [](std::span<const Answer> received) { return received.size() >= 2; });
    bool has_receipt = false;
    for (const Answer& answer : answers) {
      const std::optional<Receipt>& receipt = std::get<LookupAnswer>(answer).receipt;
      if (receipt && !has_anchor(receipt->proof.finality)) return false;
      has_receipt |= receipt.has_value();
    }
    if (has_receipt) return true;
  }
  return find_or_fetch_block_hash(anchor_client_, anchor.height, anchor.key, fetched_headers)
      .map([&](const Hash& hash) { return hash == anchor.header_hash; });
}

Result<Hash> fetch_block_hash(Client& client, Height height, const std::optional<TransactionKey>& key) {
  std::vector<BlockHeader> fetched_headers;
  return find_or_fetch_block_hash(client, height, key, fetched_headers);
}

}  // namespace proofledger
