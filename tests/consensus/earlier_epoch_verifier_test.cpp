#include "consensus/earlier_epoch_verifier.hpp"

#include <gtest/gtest.h>

#include "simulator/simulator.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

class UnreadableEpochs final : public EpochSource {
 public:
  std::shared_ptr<const ChainContext> get_chain() const override { return nullptr; }
  std::shared_ptr<const ChainContext> find_chain(Epoch /*epoch*/) const override { return nullptr; }
  std::vector<Handover> read_handovers(Epoch /*first_epoch*/, size_t /*size_max*/) const override {
    ++read_count;
    return {};
  }

  mutable size_t read_count = 0;
};

TEST(EarlierEpochVerifierTest, UnreadableHandoverEndsNoNodeAndBlamesNoPeer) {
  const TestChain chain;
  const UnreadableEpochs epochs;
  Simulator simulator(1);
  SimulatedHost& host = simulator.add_host(make_validator_id(0));
  const ConsensusContext context(host.start_runtime(),
                                 {.chain = {std::shared_ptr<void>(), &chain.get_context()},
                                  .epochs = &epochs,
                                  .layout = GroupLayout(chain.get_context().membership)},
                                 {}, host.get_id());
  EarlierEpochVerifier verifier(context);
  for (size_t attempt = 1; attempt <= 2; ++attempt) {
    verifier.verify_certificate({}, [](const QuorumCertificate*) { ADD_FAILURE(); });
    simulator.run_for(1s);
    ASSERT_FALSE(host.get_io_error());
    EXPECT_EQ(epochs.read_count, attempt);
  }
}

class EndedEpoch final : public EpochSource {
 public:
  std::shared_ptr<const ChainContext> get_chain() const override {
    return {std::shared_ptr<void>(), &chain.get_context()};
  }
  std::shared_ptr<const ChainContext> find_chain(Epoch /*epoch*/) const override { return get_chain(); }
  std::vector<Handover> read_handovers(Epoch /*first_epoch*/, size_t /*size_max*/) const override { return {handover}; }

  TestChain chain;
  Handover handover = chain.make_handover(chain.get_context().base_header, {.provers = {{.index = 3}}});
};

TEST(EarlierEpochVerifierTest, RetiredKeysCertifyNoHeaderAfterTheirEpoch) {
  const EndedEpoch epoch;
  Simulator simulator(1);
  SimulatedHost& host = simulator.add_host(make_validator_id(0));
  const ConsensusContext context(
      host.start_runtime(),
      {.chain = epoch.get_chain(), .epochs = &epoch, .layout = GroupLayout(epoch.get_chain()->membership)}, {},
      host.get_id());
  EarlierEpochVerifier verifier(context);
  const auto verify_proof = [&](const FinalityProof& proof) {
    std::optional<bool> is_valid;
    verifier.verify_certificate(proof.certificate,
                                [&](const QuorumCertificate* certificate) { is_valid = certificate != nullptr; });
    simulator.run_for(1s);
    return is_valid;
  };
  const FinalityProof& last_proof = epoch.handover.finality;
  EXPECT_EQ(verify_proof(last_proof), true);
  EXPECT_EQ(verify_proof(epoch.chain.make_finality_proof(make_test_headers(last_proof.headers.front(), 1))), false);
}

}  // namespace
}  // namespace proofledger
