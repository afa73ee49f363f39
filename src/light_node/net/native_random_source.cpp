#include <openssl/rand.h>

#include "base/assert.hpp"
#include "net/host.hpp"

namespace proofledger {
namespace {

class NativeRandomSource final : public RandomSource {
 public:
  void fill_bytes(std::span<uint8_t> output) override {
    const int result = RAND_bytes_ex(nullptr, output.data(), output.size(), 0);
    PROOFLEDGER_ASSERT(result == 1, "the secure random source failed to generate {} bytes", output.size());
  }
};

}  // namespace

RandomSource& get_native_random_source() {
  static NativeRandomSource source;
  return source;
}

}  // namespace proofledger
