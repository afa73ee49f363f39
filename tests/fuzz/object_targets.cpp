// What an object store returns, and the file that lists the stores.

#include "fuzz/targets.hpp"
#include "history/block_record.hpp"
#include "objects/object_layout.hpp"
#include "objects/s3_xml.hpp"
#include "objects/store_config.hpp"
#include "support/test_batches.hpp"

namespace proofledger {
namespace {

FuzzTarget make_seeded_target(std::string name, std::string seed, std::function<bool(ByteSpan)> run_input) {
  return {std::move(name), [seed = std::move(seed)] { return std::vector<Bytes>{Bytes(seed.begin(), seed.end())}; },
          std::move(run_input)};
}

bool parse_response(ByteSpan input) {
  PROOFLEDGER_ASSERT(parse_s3_error_code(input).find('\n') == std::string::npos, "an error code has a line break");
  return parse_object_listing(input)
      .map([](const ObjectListing& listing) {
        for (const std::string& key : listing.keys) {
          const auto name = parse_header_name(key);
          PROOFLEDGER_ASSERT(!name || parse_header_name(format_header_name(*name)) == name, "a name has changed");
        }
      })
      .has_value();
}

std::vector<HeaderRun> make_runs() {
  const TestChain chain;
  const FinalityProof proof = chain.make_finality_proof(make_test_headers(chain.get_context().genesis_header, 2));
  return {{.entries = {{proof.headers[0]}, {proof.headers[1], proof.certificate}}}};
}

bool decode_run(HeaderRun& run) {
  const HeaderName name = run.entries.empty() ? HeaderName() : make_header_name(run.entries.back().header);
  const auto decoded = decode_header_run(seal_object(encode(run)), name);
  PROOFLEDGER_ASSERT(!decoded || decoded->get_parent_name().height < name.height, "a run does not lead to the genesis");
  return decoded.has_value();
}

constexpr uint32_t transaction_count = 130;

const OrderedBlock& get_block() {
  static const OrderedBlockPtr block =
      create_block({}, 0, std::vector{make_test_batch(TestChain(), 0, 0, transaction_count)});
  return *block;
}

/// The input is the payload, so that the checksum does not hide the decoder.
bool decode_block(ByteSpan input) {
  const auto read_range = [&](uint64_t offset, uint64_t size) -> Result<Bytes> {
    if (offset + size > input.size()) return make_error("object_damaged", "the object is too short");
    const ByteSpan range = input.subspan(offset, size);
    return Bytes(range.begin(), range.end());
  };
  std::ignore = read_record_transactions(read_range, packed_block_format, 70, transaction_count);
  const auto block = decode_block_object(seal_object({input.begin(), input.end()}), get_block().block->get_key());
  PROOFLEDGER_ASSERT(!block || encode((*block)->block->transactions) == encode(get_block().block->transactions),
                     "a block with other transactions was accepted");
  return block.has_value();
}

}  // namespace

std::vector<FuzzTarget> list_object_targets() {
  return {
      make_seeded_target("s3_response",
                         fmt::format("<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>a&amp;b"
                                     "</NextContinuationToken><Contents><Key>{}</Key></Contents></ListBucketResult>"
                                     "<Error><Code>SlowDown</Code></Error>",
                                     format_header_name({7, make_test_hash(1)})),
                         parse_response),
      make_seeded_target("object_stores_file",
                         "[[store]]\nname = 'a'\nendpoint = 'https://a.example'\nregion = 'r'\nbucket = 'b'\n"
                         "prefix = 'p/q'\nfailure_domain = 0\naccess_key_id = 'i'\nsecret_access_key = 's'\n",
                         [](ByteSpan input) { return parse_store_configs(as_string_view(input)).has_value(); }),
      make_value_target<HeaderRun>("header_run_object", make_runs, decode_run),
      {"block_object", [] { return std::vector<Bytes>{encode_block_record({}, get_block(), packed_block_format)}; },
       decode_block}};
}

}  // namespace proofledger
