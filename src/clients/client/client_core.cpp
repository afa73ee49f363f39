#include "client/client_core.hpp"

#include "base/overloaded.hpp"

namespace proofledger {
namespace {

/// Blocks are this far apart under load, and 2 s apart on an idle ledger.
constexpr Duration block_interval_min = 50ms;

}  // namespace

Status check_in_flight_count(const ClientSettings& settings, size_t in_flight_count) {
  if (in_flight_count <= settings.in_flight_count_max) return {};
  return make_error("client_overloaded", "{} submissions in flight would exceed in_flight_count_max of {}",
                    in_flight_count, settings.in_flight_count_max);
}

ClientCore::ClientCore(Runtime runtime, const ChainContext& chain, ClientSettings settings)
    : settings_(std::move(settings)),
      // A copy, because callers may keep a context of get_epochs() for longer than the client.
      epochs_(std::make_shared<const ChainContext>(chain), settings_.checkpoint),
      pool_(runtime, chain, settings_),
      guard_(runtime, settings_, epochs_, pool_),
      verifier_(epochs_,
                [this](const FinalityProof& proof) {
                  guard_.record_finality(proof);
                  apply_guard_state();
                }),
      queries_(runtime, settings_, pool_, verifier_),
      submissions_(
          {.runtime = runtime, .settings = settings_, .pool = pool_, .verifier = verifier_, .statistics = statistics_}),
      survival_({.runtime = runtime,
                 .settings = settings_,
                 .epochs = epochs_,
                 .pool = pool_,
                 .verifier = verifier_,
                 .queries = queries_,
                 .on_response =
                     [this](uint32_t producer_index, ClientResponse response) {
                       std::ignore =
                           record_status(producer_index, handle_response(producer_index, std::move(response)));
                     }}),
      follower_({.runtime = runtime,
                 .epochs = epochs_,
                 .timeout = settings_.attempt_timeout,
                 .compares_holders = settings_.replica_count == 0 && settings_.producer_indexes.size() != 1,
                 .is_lagging =
                     [this](uint32_t producer_index, Height height) {
                       return settings_.allows_stale_reads && pool_.has_reported_height_below(producer_index, height);
                     },
                 .on_epoch_started = std::bind_front(&ProducerPool::set_membership, &pool_),
                 .on_response =
                     [this](uint32_t producer_index, ClientResponse response, size_t encoded_size) {
                       std::ignore = record_status(producer_index,
                                                   check_response(producer_index, std::move(response), encoded_size));
                     }}) {
  runtime.scheduler.schedule_periodic(client_tick_interval, [this] { handle_tick(); });
}

Status ClientCore::submit(std::span<const Submission> submissions, ResultHandler on_results) {
  PROOFLEDGER_RETURN_IF_ERROR(check_in_flight_count(settings_, get_in_flight_count() + submissions.size()));
  survival_.request_head();
  submissions_.add_submissions(submissions, std::move(on_results));
  return {};
}

void ClientCore::start_query(Query query, std::optional<uint32_t> producer_index, AnswerHandler on_answer) {
  if (std::holds_alternative<HeadQuery>(query)) on_answer = survival_.observe_head(std::move(on_answer));
  queries_.start_query(std::move(query), producer_index, std::move(on_answer));
}

std::optional<Height> ClientCore::choose_expiry_height(Duration validity) const {
  const std::optional<Height> executed_height = pool_.get_executed_height();
  if (!executed_height) return std::nullopt;
  const auto block_count = static_cast<Height>(validity / block_interval_min) + 1;
  return std::min(*executed_height, UINT64_MAX - block_count) + block_count;
}

ClientStatistics ClientCore::get_statistics() const {
  ClientStatistics statistics = statistics_;
  statistics.certificate_verification_count = verifier_.get_signature_check_count();
  return statistics;
}

// Producers before version 0.3.0 have the same hello, and show their version only by failing to decode a request.
void ClientCore::handle_peer_error(NodeId peer, const Error& error) {
  if (peer == bootstrap_peer || error.code != "malformed") return;
  outdated_producers_.insert(peer.index);
  // Under a third of the producers can lie.
  if (3 * outdated_producers_.size() < pool_.get_indexes().size()) return;
  outdated_producers_.clear();
  queries_.fail_queries(make_version_error());
  submissions_.fail_submissions(SubmissionStatus::version_mismatch);
}

void ClientCore::on_connected(NodeId peer) {
  if (peer != bootstrap_peer) {
    pool_.set_connected(peer.index, true);
    guard_.handle_connection(peer.index);
  }
  follower_.handle_connection(peer);
}

void ClientCore::on_disconnected(NodeId peer) {
  follower_.handle_disconnection(peer);
  if (peer == bootstrap_peer) return;
  pool_.set_connected(peer.index, false);
  guard_.handle_disconnection(peer.index);
  survival_.handle_disconnection(peer.index);
  queries_.handle_disconnection(peer.index);
  submissions_.handle_disconnection(peer.index);
}

Status ClientCore::on_message(NodeId peer, Channel channel, ByteSpan message) {
  if (peer == bootstrap_peer) return follower_.handle_message(peer, message);
  if (channel == Channel::membership) return record_status(peer.index, follower_.handle_message(peer, message));
  pool_.record_message(peer.index);
  return record_status(peer.index, decode<ClientResponse>(message).and_then([&](ClientResponse response) {
    if (follower_.defer_response(peer.index, response, message.size())) return Status();
    return check_response(peer.index, std::move(response), message.size());
  }));
}

Status ClientCore::record_status(uint32_t producer_index, Status status) {
  // An honest producer answers with a certificate from before the pinned checkpoint if the outcome is that old.
  if (status || (settings_.checkpoint && status.error().code == "epoch_retired")) return {};
  ++statistics_.invalid_response_count;
  pool_.penalize(producer_index);
  return status;
}

Status ClientCore::check_response(uint32_t producer_index, ClientResponse response, size_t encoded_size) {
  // The answers for the guard and for the checker do not reach verifier_.
  auto* answer = std::get_if<QueryResponse>(&response);
  const bool is_internal = answer != nullptr && answer->request_id >= survival_check_first_request_id;
  Status status;
  if (is_internal && answer->request_id != chain_check_request_id) {
    status = survival_.handle_answer(producer_index, std::move(*answer));
  } else if (is_internal || !survival_.defer_response(producer_index, response, encoded_size)) {
    status = handle_response(producer_index, std::move(response));
  }
  survival_.release_responses();
  return status;
}

Status ClientCore::handle_response(uint32_t producer_index, ClientResponse response) {
  return std::visit(Overloaded{
                        [&](const RefusalNotice& notice) {
                          submissions_.handle_refusals(producer_index, notice);
                          return Status{};
                        },
                        [](const PendingNotice&) { return Status{}; },
                        [&](ReceiptNotice& notice) {
                          if (!pool_.is_connected(producer_index)) return Status{};
                          return submissions_.handle_receipts(producer_index, std::move(notice));
                        },
                        [&](QueryResponse& answer) {
                          if (answer.request_id == chain_check_request_id) {
                            Status status = guard_.handle_answer(producer_index, answer.answer);
                            apply_guard_state();
                            return status;
                          }
                          if (answer.request_id != status_poll_request_id) {
                            return queries_.handle_response(producer_index, std::move(answer));
                          }
                          pool_.record_poll_answer(producer_index, answer.answer);
                          return Status{};
                        },
                    },
                    response);
}

void ClientCore::apply_guard_state() {
  const std::vector<BlockHeader>& headers = guard_.get_seen_chain().get_newest_proof().headers;
  // After a mismatch, the running chain may be shorter than the one that the client has seen.
  queries_.set_verified_height(guard_.has_mismatch() || headers.empty() ? 0 : headers.back().height);
  if (guard_.has_mismatch()) submissions_.stop_submissions();
}

void ClientCore::handle_tick() {
  pool_.poll_producers(get_in_flight_count() == 0 && queries_.is_idle());
  follower_.handle_tick();
  guard_.handle_tick();
  survival_.handle_tick();
  queries_.handle_tick();
  submissions_.handle_tick();
}

}  // namespace proofledger
