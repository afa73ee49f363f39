#include "client/support/loopback_producer.hpp"

#include <future>

#include "base/assert.hpp"
#include "client/development_keys.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

std::vector<Account> make_wallets(const KeySeed& wallet_seed, uint32_t wallet_count, AccountMode mode) {
  std::vector<Account> wallets;
  wallets.reserve(wallet_count);
  for (AccountId id = 0; id < wallet_count; ++id) {
    wallets.push_back({.key = SigningKey(derive_development_key(wallet_seed, id)).get_public_key(),
                       .balance = test_wallet_balance,
                       .currency = test_currency});
  }
  return set_test_mode(wallets, mode);
}

}  // namespace

LoopbackProducer::LoopbackProducer(uint32_t wallet_count, uint32_t producer_index, AccountMode mode)
    : chain_(make_test_chain_options(make_wallets(wallet_seed, wallet_count, mode))),
      ledger_(chain_, make_wallets(wallet_seed, wallet_count, mode)) {
  while (ledger_.get_finalized_height() == 0) ledger_.produce_block();
  const NodeId id = make_producer_id(producer_index);
  for (int attempt_count = 0; !host_; ++attempt_count) {
    PROOFLEDGER_ASSERT(attempt_count < 100, "no free loopback port");
    address_ = fmt::format("127.0.0.1:{}", 10000 + get_native_random_source().draw_uint64() % 10000);
    auto host = Host::create(chain_.get_context(),
                             {.self = id, .key_seed = chain_.get_key_seed(id), .listen_address = address_});
    if (host) host_ = std::move(*host);
  }
  behavior_.find_refusal = [this](const Transaction& transaction) -> std::optional<RefusalReason> {
    if (find_invalid_signatures({&transaction, 1}, chain_.get_context().chain_id).empty()) return std::nullopt;
    return RefusalReason::signature_invalid;
  };
  const Runtime runtime = host_->get_runtime();
  runtime.logger.set_level(spdlog::level::warn);
  producer_ = std::make_unique<FakeProducer>(runtime, ledger_, behavior_);
  runtime.scheduler.schedule_periodic(10ms, [this] { ledger_.produce_block(); });
  runtime.transport.start(*producer_);
  thread_ = std::thread([this] { host_->run(); });
}

LoopbackProducer::~LoopbackProducer() {
  host_->stop();
  thread_.join();
}

std::unique_ptr<Client> LoopbackProducer::create_client(ClientSettings settings) const {
  return Client::create(chain_.get_shared_context(),
                        {.producer_addresses = {address_}, .settings = std::move(settings)})
      .value();
}

void LoopbackProducer::run_on_producer(const std::function<void(FakeLedger&, ProducerBehavior&)>& action) {
  const auto task = std::make_shared<std::packaged_task<void()>>([&] { action(ledger_, behavior_); });
  std::future<void> completion = task->get_future();
  host_->post([task] { (*task)(); });
  completion.get();
}

Account LoopbackProducer::get_account(AccountId account_id) {
  Account account;
  run_on_producer([&](FakeLedger& ledger, ProducerBehavior&) { account = ledger.find_account(account_id).value(); });
  return account;
}

void LoopbackProducer::disconnect_clients() {
  run_on_producer([this](FakeLedger&, ProducerBehavior&) { producer_->disconnect_clients(); });
}

}  // namespace proofledger
