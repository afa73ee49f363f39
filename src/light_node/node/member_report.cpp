#include "node/member_report.hpp"

#include <algorithm>

namespace proofledger {
namespace {

constexpr uint8_t report_message_tag = 0xF1;
constexpr size_t version_size_max = 32;
constexpr size_t report_size_max = 256;

Hash hash_member_report(const Hash& chain_id, const MemberReport& report) {
  return hash_values(HashDomain("proofledger member report"), chain_id, report.node, report.time_ms, report.version,
                     report.ready_releases);
}

}  // namespace

bool is_well_formed(const MemberReport& report) {
  const auto& releases = report.ready_releases;
  return std::ranges::adjacent_find(releases, std::greater_equal()) == releases.end() &&
         is_member_role(report.node.role) && report.ready_releases.size() <= ready_release_count_max &&
         report.version.size() <= version_size_max &&
         report.version.find_first_not_of("0123456789.") == std::string::npos;
}

void sign_member_report(const Hash& chain_id, const SigningKey& key, MemberReport& report) {
  report.signature = key.sign(hash_member_report(chain_id, report).bytes);
}

bool is_member_report_authentic(const ChainContext& chain, const MemberReport& report) {
  return chain.is_member(report.node) &&
         verify_signature(chain.get_identity_key(report.node), hash_member_report(chain.chain_id, report).bytes,
                          report.signature);
}

bool is_report_message(Channel channel, ByteSpan message) {
  return channel == Channel::membership && !message.empty() && message.front() == report_message_tag;
}

SharedBytes encode_report_message(const std::vector<MemberReport>& reports) {
  Writer writer;
  writer.write(report_message_tag);
  writer.write(reports);
  return std::make_shared<const Bytes>(std::move(writer).take_bytes());
}

Result<std::vector<MemberReport>> decode_report_message(NodeId sender, ByteSpan message) {
  if (!is_member_role(sender.role)) return make_error("message_not_allowed", "only members may send member reports");
  const size_t count_max =
      sender.role == NodeRole::producer ? member_roles.size() * member_count_max : relayed_report_count_max;
  if (message.size() > count_max * report_size_max) {
    return make_error("message_too_large", "member reports have {} bytes", message.size());
  }
  auto reports = decode<std::vector<MemberReport>>(message.subspan(1));
  if (reports && (reports->size() > count_max || !std::ranges::all_of(*reports, is_well_formed))) {
    return make_error(
        "malformed", "a member report has an invalid node, version or ready_releases, or there are over {}", count_max);
  }
  return reports;
}

}  // namespace proofledger
