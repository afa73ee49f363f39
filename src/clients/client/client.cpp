#include "client/client.hpp"

#include <fmt/format.h>

#include <atomic>
#include <condition_variable>
#include <future>
#include <random>
#include <set>
#include <thread>

#include "api/bulk_lookup.hpp"
#include "base/assert.hpp"
#include "client/chain_check.hpp"
#include "client/client_core.hpp"
#include "net/address.hpp"
#include "net/host.hpp"

namespace proofledger {
namespace {

/// Returns the address of each producer that the client uses at first, by producer index.
Result<std::map<uint32_t, std::string>> select_producers(const ChainContext& chain, const ClientOptions& options) {
  const size_t producer_count = chain.membership.producers.size();
  const auto& overrides = options.producer_addresses;
  const auto& selection = options.settings.producer_indexes;
  if (overrides.size() > producer_count_max ||
      (!selection.empty() && std::ranges::max(selection) >= producer_count_max)) {
    return make_error("producer_unknown", "the options name a producer beyond the {} of a membership",
                      producer_count_max);
  }
  std::map<uint32_t, std::string> addresses;
  for (uint32_t index = 0; index < (overrides.empty() ? producer_count : overrides.size()); ++index) {
    const std::string& address = overrides.empty() ? chain.membership.producers[index].address : overrides[index];
    if (address.empty() || (!selection.empty() && std::ranges::count(selection, index) == 0)) continue;
    PROOFLEDGER_RETURN_IF_ERROR(parse_host_and_port(address));
    addresses[index] = address;
  }
  if (addresses.empty()) return make_error("producer_unknown", "no selected producer has an address");
  return addresses;
}

/// Returns the chain from which the transport takes its peers' keys and addresses.
std::shared_ptr<const ChainContext> make_peer_directory(std::shared_ptr<const ChainContext> chain,
                                                        std::span<const ReplicaEndpoint> replicas) {
  if (replicas.empty()) return chain;
  auto directory = std::make_shared<ChainContext>(*chain);
  std::vector<ProducerMember>& peers = directory->membership.producers;
  peers.clear();
  for (const auto& [key, address] : replicas) {
    peers.push_back({.identity_key = key, .failure_domain = static_cast<uint32_t>(peers.size()), .address = address});
  }
  return directory;
}

Status check_replicas(const ClientOptions& options) {
  if (options.replicas.empty()) return {};
  if (options.replicas.size() > replica_count_max || !options.producer_addresses.empty() ||
      !options.settings.producer_indexes.empty()) {
    return make_error("producer_unknown", "the options name {} replicas, expected at most {}, and no producer",
                      options.replicas.size(), replica_count_max);
  }
  // Two answers of one replica would confirm each other.
  std::set<PublicKey> keys;
  for (const ReplicaEndpoint& replica : options.replicas) {
    if (!keys.insert(replica.key).second) {
      return make_error("producer_unknown", "the replica at {} has the key of another one", replica.address);
    }
  }
  return {};
}

}  // namespace

struct Client::State {
  std::shared_ptr<const ChainContext> chain;
  std::shared_ptr<const ChainContext> peer_directory;
  ClientSettings settings;
  /// For error messages.
  std::vector<std::string> addresses;
  std::unique_ptr<Host> host;
  std::unique_ptr<ClientCore> core;
  /// Includes the submissions that are still queued for the protocol thread.
  std::atomic<size_t> in_flight_count = 0;
  std::mutex signing_context_mutex;
  std::optional<SigningContext> signing_context;
  /// That of the first signing_context.
  uint64_t first_generation = 0;
  std::once_flag mismatch_flag;
  ChainMismatch mismatch;
  std::thread thread;
  std::atomic<bool> is_stopped = false;
  std::optional<std::stop_callback<std::function<void()>>> stop_callback;

  void stop_thread() {
    if (is_stopped) return;
    host->stop();
    thread.join();
    is_stopped = true;
  }

  /// Throws only after the protocol thread has ended, because its callbacks refer to the caller's stack.
  template <typename Value>
  Value wait_for_value(std::future<Value>& future) const {
    constexpr Duration stop_poll_interval = 50ms;
    while (future.wait_for(stop_poll_interval) != std::future_status::ready) {
      if (is_stopped) throw std::future_error(std::future_errc::broken_promise);
    }
    return future.get();
  }

  /// Calls `start` on the protocol thread with a function that takes the value to return.
  template <typename Value, typename Start>
  Value wait_for_callback(Start start) {
    const auto promise = std::make_shared<std::promise<Value>>();
    std::future<Value> future = promise->get_future();
    host->post([promise, start = std::move(start)]() mutable {
      start([promise](Value value) { promise->set_value(std::move(value)); });
    });
    return wait_for_value(future);
  }

  template <typename Value>
  Result<Value> run_query(Query query, std::optional<uint32_t> producer_index) {
    auto answer = wait_for_callback<Result<Answer>>(
        [&](AnswerHandler on_answer) { core->start_query(std::move(query), producer_index, std::move(on_answer)); });
    if (answer) return std::get<Value>(std::move(*answer));
    if (answer.error().code == "cluster_unreachable" && !producer_index) {
      answer.error().message += fmt::format(" (tried {})", fmt::join(addresses, ", "));
    }
    return tl::unexpected(answer.error());
  }

  /// No later answer is below the result, or from a block that its generations have lost.
  Result<RegistryAnswer> fetch_head() {
    if (settings.allows_stale_reads) return run_query<RegistryAnswer>(RegistryQuery(), std::nullopt);
    Hash challenge;
    get_native_random_source().fill_bytes(challenge.bytes);
    return run_query<HeadAnswer>(HeadQuery{challenge}, std::nullopt).map(&HeadAnswer::registry);
  }

  /// A caller that names the producer asks for that producer's state.
  template <typename Value>
  Result<Value> run_current_query(Client& client, Query query, std::optional<uint32_t> producer_index) {
    if (!producer_index) PROOFLEDGER_RETURN_IF_ERROR(fetch_head());
    Result<Value> answer = run_query<Value>(std::move(query), producer_index);
    // After a mismatch, the answer may be older than one that the client has returned.
    PROOFLEDGER_RETURN_IF_ERROR(client.check_chain());
    return answer;
  }
};

Result<std::unique_ptr<Client>> Client::create(std::shared_ptr<const ChainContext> chain,
                                               const ClientOptions& options) {
  PROOFLEDGER_RETURN_IF_ERROR(check_replicas(options));
  auto peer_directory = make_peer_directory(chain, options.replicas);
  const auto producers = select_producers(*peer_directory, options);
  PROOFLEDGER_RETURN_IF_ERROR(producers);
  auto state = std::make_unique<State>();
  state->chain = std::move(chain);
  state->peer_directory = std::move(peer_directory);
  state->settings = options.settings;
  state->settings.replica_count = static_cast<uint32_t>(options.replicas.size());
  for (const auto& [index, address] : *producers) state->addresses.push_back(address);

  HostOptions host_options{
      .network_thread_count = options.network_thread_count,
      .site_profile = options.site_profile,
      .client_site = get_failure_domain_site(options.settings.preferred_failure_domain.value_or(0))};
  if (!options.producer_addresses.empty()) {
    host_options.producer_addresses = options.producer_addresses;
    host_options.bootstrap_addresses = state->addresses;
    state->settings.producer_indexes.clear();
    for (const auto& [index, address] : *producers) state->settings.producer_indexes.push_back(index);
  }
  std::ranges::copy(options.bootstrap_addresses, std::back_inserter(host_options.bootstrap_addresses));
  host_options.on_peer_error = [&core = state->core](NodeId peer, const Error& error) {
    core->handle_peer_error(peer, error);
  };
  host_options.has_fixed_peers = !options.replicas.empty();
  auto host = Host::create(*state->peer_directory, host_options);
  PROOFLEDGER_RETURN_IF_ERROR(host);
  state->host = std::move(*host);

  const Runtime runtime = state->host->get_runtime();
  state->core = std::make_unique<ClientCore>(runtime, *state->chain, state->settings);
  runtime.transport.start(*state->core);
  runtime.scheduler.schedule_periodic(download_sample_interval, [host = state->host.get(), core = state->core.get()] {
    NodeStatus status;
    host->add_status(status);
    core->record_received_size(status.numbers["network_producer_received_bytes_total"]);
  });
  state->thread = std::thread([host = state->host.get()] { host->run(); });
  state->stop_callback.emplace(options.stop_token, std::bind_front(&State::stop_thread, state.get()));
  return std::unique_ptr<Client>(new Client(std::move(state)));
}

Client::Client(std::unique_ptr<State> state) : state_(std::move(state)) {}

Client::~Client() {
  // This waits for a callback that runs on another thread.
  state_->stop_callback.reset();
  state_->stop_thread();
}

const ChainContext& Client::get_chain() const {
  return *state_->chain;
}

const ClientSettings& Client::get_settings() const {
  return state_->settings;
}

const EpochSource& Client::get_epochs() const {
  return state_->core->get_epochs();
}

Status Client::submit(std::span<const Submission> submissions, ResultHandler on_results) {
  State& state = *state_;
  if (state.settings.allows_stale_reads) {
    return make_error("read_only", "a client with allows_stale_reads submits nothing");
  }
  const size_t count = submissions.size();
  if (Status status = check_in_flight_count(state.settings, state.in_flight_count += count); !status) {
    state.in_flight_count -= count;
    return status;
  }
  ResultHandler counting_handler = [&state, on_results = std::move(on_results)](auto results) {
    state.in_flight_count -= results.size();
    on_results(results);
  };
  state.host->post([&state, copies = std::vector(submissions.begin(), submissions.end()),
                    handler = std::move(counting_handler)]() mutable {
    const Status status = state.core->submit(copies, std::move(handler));
    PROOFLEDGER_ASSERT(status, "in_flight_count is below the core's count: {}", status.error().message);
  });
  return {};
}

Result<SubmissionResult> Client::submit_and_wait(const Transaction& transaction) {
  return submit_and_wait(std::span(&transaction, 1)).map([](auto results) { return std::move(results.front()); });
}

Result<std::vector<SubmissionResult>> Client::submit_and_wait(std::span<const Transaction> transactions) {
  if (transactions.empty()) return {};
  std::vector<Submission> submissions;
  submissions.reserve(transactions.size());
  for (const Transaction& transaction : transactions) submissions.push_back({transaction, submissions.size()});
  struct Collector {
    std::vector<SubmissionResult> results;
    size_t result_count = 0;
    std::promise<std::vector<SubmissionResult>> promise;
  };
  const auto collector = std::make_shared<Collector>(Collector{std::vector<SubmissionResult>(transactions.size())});
  auto all_results = collector->promise.get_future();
  const auto collect_results = [collector](std::span<const SubmissionResult> results) {
    for (const SubmissionResult& result : results) collector->results[result.tag] = result;
    collector->result_count += results.size();
    if (collector->result_count == collector->results.size())
      collector->promise.set_value(std::move(collector->results));
  };
  return submit(submissions, collect_results).map([&] { return state_->wait_for_value(all_results); });
}

Result<LookupAnswer> Client::look_up_transaction(const TransactionKey& key, std::optional<uint32_t> producer_index) {
  return state_->run_current_query<LookupAnswer>(*this, LookupQuery{key}, producer_index);
}

Result<std::vector<TransactionStatus>> Client::fetch_statuses(std::span<const StatusRequest> requests,
                                                              std::optional<uint32_t> producer_index) {
  if (!producer_index && !requests.empty()) PROOFLEDGER_RETURN_IF_ERROR(state_->fetch_head());
  const auto fetch_once = [&](std::span<const StatusRequest> subset) -> Result<std::vector<TransactionStatus>> {
    BulkLookup lookup(subset);
    while (!lookup.is_complete()) {
      auto answer = state_->run_query<BulkLookupAnswer>(lookup.get_next_query(), producer_index);
      if (answer) {
        lookup.add_answer(std::move(*answer));
      } else if (!lookup.try_shrink_query(answer.error().code)) {
        return tl::unexpected(answer.error());
      }
    }
    return verify_statuses(subset, lookup.get_answer(), [&](const AccountProofQuery& query) {
      return state_->run_query<AccountProofAnswer>(query, producer_index);
    });
  };
  // A second producer confirms only an answer without any receipt, so the rest is requested until it gains none.
  std::vector<TransactionStatus> statuses(requests.size());
  for (size_t previous_count = SIZE_MAX;;) {
    std::vector<StatusRequest> subset;
    for (size_t index = 0; index < requests.size(); ++index) {
      if (!statuses[index].receipt_index) subset.push_back(requests[index]);
    }
    if (subset.empty() || std::exchange(previous_count, subset.size()) == subset.size()) return statuses;
    Result<std::vector<TransactionStatus>> results = fetch_once(subset);
    PROOFLEDGER_RETURN_IF_ERROR(check_chain());
    if (!results || producer_index) return results;
    auto result = results->begin();
    for (TransactionStatus& status : statuses) {
      if (!status.receipt_index) status = std::move(*result++);
    }
  }
}

Result<AccountProofAnswer> Client::prove_account(AccountId account_id, std::optional<uint32_t> producer_index) {
  return prove_nonces({account_id}, producer_index);
}

Result<AccountProofAnswer> Client::prove_nonces(const AccountProofQuery& query,
                                                std::optional<uint32_t> producer_index) {
  return state_->run_current_query<AccountProofAnswer>(*this, query, producer_index);
}

Result<RegistryAnswer> Client::prove_registry(std::optional<uint32_t> producer_index) {
  Result<RegistryAnswer> answer =
      producer_index ? state_->run_query<RegistryAnswer>(RegistryQuery(), producer_index) : state_->fetch_head();
  PROOFLEDGER_RETURN_IF_ERROR(answer);
  const BlockHeader& header = answer->finality.headers.front();
  const std::scoped_lock lock(state_->signing_context_mutex);
  if (!state_->signing_context) state_->first_generation = answer->proof.registry.get_generation();
  if (!state_->signing_context || header.height > state_->signing_context->height)
    state_->signing_context = {header.height, answer->proof.registry.get_generation(), header.timestamp_ms};
  return answer;
}

Result<SigningContext> Client::get_signing_context() {
  std::unique_lock lock(state_->signing_context_mutex);
  if (!state_->signing_context) {
    lock.unlock();
    PROOFLEDGER_RETURN_IF_ERROR(prove_registry());
    lock.lock();
  }
  return state_->signing_context.value();
}

Result<PaymentsAnswer> Client::prove_payments(AccountId account_id, std::span<const PaymentId> ids) {
  return state_->run_current_query<PaymentsAnswer>(
      *this, PaymentsQuery{account_id, {ids.begin(), ids.end()}, ProofScope::all_ids}, std::nullopt);
}

Result<FinalityProof> Client::fetch_headers(Height first_height, std::optional<uint32_t> producer_index) {
  return state_->run_query<FinalityProof>(HeadersQuery{first_height}, producer_index);
}

Result<BlockHeader> Client::fetch_header(Height height) {
  return state_->run_query<FinalityProof>(HeaderRangeQuery{height, height}, std::nullopt).map([](const auto& proof) {
    return proof.headers.front();
  });
}

Result<StatusAnswer> Client::fetch_status(std::optional<uint32_t> producer_index) {
  return state_->run_query<StatusAnswer>(StatusQuery{}, producer_index);
}

Result<AccountsAnswer> Client::fetch_accounts(std::vector<AccountId> account_ids,
                                              std::optional<uint32_t> producer_index) {
  if (account_ids.size() > query_account_count_max) {
    return make_error("query_too_large", "account_ids has {} entries, at most {} are allowed", account_ids.size(),
                      query_account_count_max);
  }
  return state_->run_query<AccountsAnswer>(AccountsQuery{std::move(account_ids)}, producer_index);
}

Result<BlockData> Client::fetch_block(Height height, std::optional<uint32_t> producer_index) {
  return state_->run_query<BlockData>(BlockQuery{height}, producer_index);
}

Result<FinalityProof> Client::fetch_header_range(const HeaderRangeQuery& query) {
  return state_->run_query<FinalityProof>(query, std::nullopt);
}

Result<StatementAnswer> Client::fetch_statement(const StatementQuery& query, std::optional<uint32_t> producer_index) {
  return state_->run_query<StatementAnswer>(query, producer_index);
}

Result<OutcomesAnswer> Client::fetch_outcomes(const OutcomesQuery& query, std::optional<uint32_t> producer_index) {
  return state_->run_query<OutcomesAnswer>(query, producer_index);
}

void Client::start_query(Query query, std::optional<uint32_t> producer_index, AnswerHandler on_answer) {
  state_->host->post(
      [&core = *state_->core, query = std::move(query), producer_index, on_answer = std::move(on_answer)]() mutable {
        core.start_query(std::move(query), producer_index, std::move(on_answer));
      });
}

std::vector<Answer> Client::collect_answers(const Query& query,
                                            const std::function<bool(std::span<const Answer>)>& is_sufficient) {
  constexpr size_t target_count_max = 3;
  auto targets = state_->wait_for_callback<std::vector<uint32_t>>(
      [&](const auto& on_targets) { on_targets(state_->core->list_candidates()); });
  std::ranges::shuffle(targets, std::mt19937_64(get_native_random_source().draw_uint64()));
  if (!state_->settings.allows_stale_reads) targets.resize(std::min(targets.size(), target_count_max));

  struct Responses {
    std::mutex mutex;
    std::condition_variable condition;
    std::vector<Answer> answers;
    size_t count = 0;
  };
  const auto responses = std::make_shared<Responses>();
  for (const uint32_t target : targets) {
    start_query(query, target, [responses](Result<Answer> answer) {
      const std::scoped_lock lock(responses->mutex);
      if (answer) responses->answers.push_back(std::move(*answer));
      ++responses->count;
      responses->condition.notify_one();
    });
  }
  std::unique_lock lock(responses->mutex);
  responses->condition.wait_for(lock, state_->settings.attempt_timeout, [&] {
    return responses->count == targets.size() || is_sufficient(responses->answers);
  });
  return responses->answers;
}

// The first answer waits for one connection, and the pause for those to other sites. No answer is below a header that
// an earlier one had.
Result<RegistryAnswer> Client::prove_highest_registry() {
  PROOFLEDGER_RETURN_IF_ERROR(prove_registry());
  std::this_thread::sleep_for(state_->settings.attempt_timeout / 3);
  collect_answers(RegistryQuery(), [](std::span<const Answer>) { return false; });
  return prove_registry();
}

Result<Height> Client::choose_expiry_height(Duration validity) {
  PROOFLEDGER_RETURN_IF_ERROR(fetch_status());
  const auto deadline = std::chrono::steady_clock::now() + state_->settings.query_timeout;
  do {
    const auto height = state_->wait_for_callback<std::optional<Height>>(
        [&](const auto& on_height) { on_height(state_->core->choose_expiry_height(validity)); });
    if (height) return *height;
    std::this_thread::sleep_for(client_tick_interval);
  } while (std::chrono::steady_clock::now() < deadline);
  return make_error("not_ready", "no producer became ready within {} ms", state_->settings.query_timeout / 1ms);
}

Status Client::check_chain() {
  const auto* seen_chain = state_->wait_for_callback<const SeenChain*>([&](const auto& on_done) {
    const ChainGuard& guard = state_->core->get_chain_guard();
    on_done(guard.has_mismatch() ? &guard.get_seen_chain() : nullptr);
  });
  if (seen_chain == nullptr) return {};
  std::call_once(state_->mismatch_flag, [&] {
    std::unique_lock lock(state_->signing_context_mutex);
    const uint64_t generation = state_->first_generation;
    lock.unlock();
    state_->mismatch = locate_mismatch(*this, *seen_chain, generation);
  });
  return tl::unexpected(state_->mismatch.make_error());
}

size_t Client::get_producer_count() {
  return state_->wait_for_callback<size_t>([&](const auto& on_done) { on_done(state_->core->get_producer_count()); });
}

ClientStatistics Client::get_statistics() {
  return state_->wait_for_callback<ClientStatistics>(
      [&](const auto& on_done) { on_done(state_->core->get_statistics()); });
}

}  // namespace proofledger
