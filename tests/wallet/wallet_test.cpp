#include "wallet/wallet.hpp"

#include <gtest/gtest.h>

#include "client/development_keys.hpp"
#include "client/support/loopback_producer.hpp"

namespace proofledger {
namespace {

class WalletTest : public testing::Test {
 protected:
  LoopbackProducer producer{2};
  std::unique_ptr<Client> client = producer.create_client();
  const KeySeed seed = derive_development_key(producer.wallet_seed, 0);
};

TEST_F(WalletTest, DoesNotAdoptAnEarlierRotationToTheSameKey) {
  Wallet wallet(*client, 0, seed, 60s);
  const PublicKey key = SigningKey(seed).get_public_key();
  const Height earlier_height = wallet.rotate_key(key).value();
  producer.run_on_producer([](FakeLedger&, ProducerBehavior& behavior) {
    behavior.modify_response = [](ClientResponse& response) {
      if (auto* query = std::get_if<QueryResponse>(&response);
          query != nullptr && std::holds_alternative<AccountsAnswer>(query->answer))
        query->answer = AccountsAnswer{.accounts = {Account()}};
    };
  });
  EXPECT_GT(wallet.rotate_key(key).value(), earlier_height);
}

TEST_F(WalletTest, DoesNotTakeOneProducersProofAsCurrent) {
  Wallet wallet(*client, 0, seed, 100ms);
  EXPECT_TRUE(wallet.prove_account());
  EXPECT_FALSE(wallet.prove_current_account());
}

}  // namespace
}  // namespace proofledger
