// The binary decoders of the network, each followed by the stateless checks that a receiver applies.

#include "client/receipt_verification.hpp"
#include "fuzz/recording.hpp"
#include "fuzz/targets.hpp"
#include "net/frame.hpp"
#include "prover/proof_system.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

/// Applies the check of each type that has one. Valid and invalid values are both expected.
class PartVerifier {
 public:
  void verify(const QuorumCertificate& part) const { std::ignore = verify_quorum_certificate(chain_, part); }
  void verify(const FinalityProof& part) const { std::ignore = verify_finality_proof(chain_, part); }
  void verify(const CustodyCertificate& part) const { std::ignore = verify_custody_certificate(chain_, part); }
  void verify(const JoinRequest& part) const { std::ignore = verify_join_request(chain_, part); }
  void verify(const ViewRequest& part) const { std::ignore = verify_view_request(chain_, part); }
  void verify(const Proof& part) const { std::ignore = proof_system_->verify(part); }
  void verify(const MergeInput& part) const { std::ignore = proof_system_->merge_proofs(part.children); }
  void verify(const Manifest& part) const { std::ignore = validate_manifest(part); }
  void verify(const Batch& part) const { std::ignore = verify_batch(chain_, *hash_batch(part)); }
  void verify(const BlockData& part) const { std::ignore = assemble_block(part); }
  void verify(const BlockResponse& part) const { verify(BlockData{part.manifest.descriptor, part.batches}); }
  void verify(const Transaction& part) const { find_invalid_signatures({&part, 1}, chain_.chain_id); }
  void verify(const Receipt& part) const { std::ignore = verify_receipt(chain_, part); }
  void verify(const Account& part) const { std::ignore = validate_account(part); }
  void verify(const AccountProof& part) const { std::ignore = verify_account_proof(part, chain_.genesis.state_root); }
  void verify(const RegistryProof& part) const { std::ignore = verify_registry_proof(part, chain_.genesis, Hash()); }

  void verify(const SegmentWitness& part) const {
    std::ignore = replay_segment(chain_, part);
    if (part.transactions.size() >= 2) std::ignore = split_witness(chain_, part, 2);
  }

  void verify(const ViewCertificate& part) const {
    std::ignore = verify_quorum_signature(chain_, hash_join(chain_.chain_id, part.join), part.aggregate);
  }

  void verify(const ChainExtension& part) const {
    const auto& headers = get_recording().headers;
    const Height parent_height = part.headers.empty() ? 0 : part.headers.front().height - 1;
    std::ignore = verify_extension(chain_, *proof_system_, headers[parent_height % headers.size()], part);
  }

  static void verify(const SnapshotChunk& part) {
    std::vector<Account> accounts;
    decode_snapshot_chunk(part.accounts, part.info.account_count, accounts);
  }

  static void verify(const OutcomeProof& part) {
    if (!verify_outcome_inclusion(part)) return;
    PROOFLEDGER_ASSERT(verify_outcome_inclusion(extract_outcome_proof(part, part.records.size() - 1)).has_value(),
                       "the proof of one record of a valid OutcomeProof is invalid");
  }

 private:
  const ChainContext& chain_ = get_recording().chain;
  FakeCpuBurner cpu_burner_;
  std::unique_ptr<ProofSystem> proof_system_ =
      create_stand_in_proof_system(chain_, 0, SigningKey(make_test_key_seed(make_prover_id(0))), cpu_burner_);
};

bool verify_message(AnyMessage& message) {
  static const PartVerifier verifier;
  visit_descendants(message, []<typename Part>(const Part& part) {
    if constexpr (requires { verifier.verify(part); }) verifier.verify(part);
  });
  return true;
}

/// Returns the default message of each alternative, and recorded messages of each alternative and many sizes.
std::vector<Bytes> make_message_seeds(size_t family_index) {
  std::map<std::pair<uint8_t, size_t>, Bytes> seeds_by_shape;
  std::vector<AnyMessage> messages = list_default_messages(family_index);
  for (const RecordedMessage& recorded : get_recording().messages) {
    if (recorded.message.index() == family_index) messages.push_back(recorded.message);
  }
  for (const AnyMessage& message : messages) {
    Bytes bytes = encode_message(message);
    const std::pair shape(bytes.front(), bytes.size() / 32);
    seeds_by_shape[shape] = std::move(bytes);
  }
  std::vector<Bytes> seeds;
  seeds.reserve(seeds_by_shape.size());
  for (auto& [shape, bytes] : seeds_by_shape) seeds.push_back(std::move(bytes));
  return seeds;
}

FuzzTarget make_message_target(size_t family_index) {
  const auto run_input = [family_index](ByteSpan input) {
    auto message = decode_message(family_index, input);
    if (!message) return false;
    PROOFLEDGER_ASSERT(std::ranges::equal(encode_message(*message), input), "the encoding is not canonical");
    return verify_message(*message);
  };
  const auto mutate_input = [family_index](ValueMutator& mutator, ByteSpan input) {
    auto message = decode_message(family_index, input);
    if (!message) return Bytes(input.begin(), input.end());
    collect_samples(mutator, *message);
    mutate_message(mutator, *message);
    return encode_message(*message);
  };
  return {message_families.at(family_index).name, std::bind_front(make_message_seeds, family_index), run_input,
          mutate_input};
}

struct MultiproofInput {
  uint32_t leaf_count = 0;
  std::vector<uint32_t> indexes;
  std::vector<Hash> leaves;
  std::vector<Hash> siblings;
};

std::vector<MultiproofInput> make_multiproofs() {
  const std::vector<uint32_t> indexes{1, 2, 12};
  const MerkleTree tree(std::vector(13, make_test_hash(1)));
  return {{13, indexes, std::vector(3, make_test_hash(1)), tree.create_multiproof(indexes)}};
}

bool run_multiproof(const MultiproofInput& input) {
  const MerkleMultiproof proof{input.leaf_count, input.indexes, input.leaves, input.siblings};
  const auto root = compute_multiproof_root(proof);
  if (!root) return false;
  const std::vector<Hash> siblings = extract_single_proof(proof, 0);
  PROOFLEDGER_ASSERT(
      compute_multiproof_root({proof.leaf_count, proof.indexes.first(1), proof.leaves.first(1), siblings}) == root,
      "the proof of one leaf has another root than its multiproof");
  return true;
}

std::vector<Bytes> make_frame_streams() {
  Writer stream;
  const auto write_frame = [&](FrameType type, const Bytes& payload) {
    stream.write(make_frame_header(type, payload.size()));
    stream.write_raw(payload.data(), payload.size());
  };
  write_frame(FrameType::hello, encode(Hello{}));
  write_frame(FrameType::keepalive, {});
  write_frame(get_frame_type(Channel::client), encode(ClientRequest()));
  write_frame(FrameType::error, encode_error({ErrorCode::from_name("code"), "message"}));
  return {std::move(stream).take_bytes()};
}

/// Returns the frames before the first error, and that error's code.
std::pair<Bytes, std::string> split_frames(ByteSpan input, size_t chunk_size) {
  FrameDecoder decoder({.channel_mask = 1U << static_cast<unsigned>(Channel::client), .size_max = 4096});
  std::vector<Frame> frames;
  Status status;
  for (size_t offset = 0; offset < input.size() && status; offset += chunk_size) {
    status = decoder.decode_frames(input.subspan(offset, std::min(chunk_size, input.size() - offset)), frames);
  }
  for (const Frame& frame : frames) {
    if (frame.type == FrameType::hello) std::ignore = decode_hello(frame.payload, {}, protocol_version);
    if (frame.type == FrameType::error) decode_error(frame.payload);
  }
  return {encode(frames), get_error_code(status)};
}

bool run_frame_stream(ByteSpan input) {
  const auto result = split_frames(input, input.size());
  PROOFLEDGER_ASSERT(result == split_frames(input, 1 + input.size() % 7), "the frames depend on the chunk size");
  return result.second == "ok";
}

}  // namespace

std::vector<FuzzTarget> list_message_targets() {
  std::vector<FuzzTarget> targets{
      {"transport_frames", make_frame_streams, run_frame_stream},
      make_value_target<MultiproofInput>("merkle_multiproof", make_multiproofs, run_multiproof)};
  for (size_t index = 0; index < message_families.size(); ++index) targets.push_back(make_message_target(index));
  return targets;
}

}  // namespace proofledger
