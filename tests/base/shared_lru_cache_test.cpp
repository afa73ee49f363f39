#include "base/shared_lru_cache.hpp"

#include <gtest/gtest.h>

#include <thread>

namespace proofledger {
namespace {

TEST(SharedLruCacheTest, EvictsTheLeastRecentlyUsedValue) {
  SharedLruCache<int, int> cache(2);
  for (const int key : {1, 2, 2}) cache.insert_value(key, std::make_shared<int>(10 * key));
  EXPECT_NE(cache.find_value(1), nullptr);
  cache.insert_value(3, std::make_shared<int>(30));
  EXPECT_NE(cache.find_value(1), nullptr);
  EXPECT_EQ(cache.find_value(2), nullptr);
  EXPECT_NE(cache.find_value(3), nullptr);
}

TEST(SharedLruCacheTest, ConcurrentThreadsGetOnlyTheValueOfTheirKey) {
  SharedLruCache<int, int> cache(4);
  std::array<std::jthread, 4> threads;
  for (std::jthread& thread : threads) {
    thread = std::jthread([&cache] {
      for (int index = 0; index < 10'000; ++index) {
        const int key = index % 6;
        const auto value = cache.find_value(key);
        if (!value) cache.insert_value(key, std::make_shared<int>(key));
        EXPECT_TRUE(!value || *value == key);
      }
    });
  }
}

}  // namespace
}  // namespace proofledger
