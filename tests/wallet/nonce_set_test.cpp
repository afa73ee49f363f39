#include "wallet/nonce_set.hpp"

#include <gmock/gmock.h>

namespace proofledger {
namespace {

using testing::ElementsAre;

TEST(NonceSet, HandlesTheLowestAndHighestNoncesAndEmptyRanges) {
  const NonceSet all_nonces(make_nonce_interval({0, nonce_max}));
  EXPECT_THAT(list_nonce_ranges(all_nonces - make_nonce_interval({5, nonce_max})), ElementsAre(NonceRange{0, 4}));
  EXPECT_THAT(list_nonce_ranges(all_nonces - make_nonce_interval({0, 4})), ElementsAre(NonceRange{5, nonce_max}));
  EXPECT_EQ(all_nonces - make_nonce_interval({5, 4}), all_nonces);
  EXPECT_EQ((NonceSet(make_nonce_interval({2, 4})) + Nonce{9}).size(), 4);
}

}  // namespace
}  // namespace proofledger
