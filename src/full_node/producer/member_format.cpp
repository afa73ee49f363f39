#include "producer/member_format.hpp"

#include <prometheus/text_serializer.h>

#include <boost/json/serialize.hpp>

#include "chain/membership_json.hpp"

namespace proofledger {
namespace {

std::optional<double> compute_participation(const MemberRecord& record) {
  if (record.observed_us == 0) return std::nullopt;
  return std::min(1.0, static_cast<double>(record.voted_us) / static_cast<double>(record.observed_us));
}

boost::json::object describe_member(const ChainContext& chain, NodeId id, const MemberTable& table) {
  const MemberRecord& record = table.get_record(chain.get_identity_key(id));
  const MemberReport report = record.report.value_or(MemberReport());
  boost::json::object member{{"name", format_node_id(id)},
                             {"version", record.report ? boost::json::value(report.version) : nullptr},
                             {"ready_releases", write_json(report.ready_releases)}};
  if (id.role != NodeRole::validator) return member;
  const std::optional<double> participation = compute_participation(record);
  member["stake"] = write_json(chain.membership.validators[id.index].stake);
  const std::optional<bool> is_online = table.is_online(chain.get_identity_key(id));
  member["is_online"] = is_online ? boost::json::value(*is_online) : nullptr;
  member["last_vote_time_ms"] = record.last_vote_time_ms != 0 ? boost::json::value(record.last_vote_time_ms) : nullptr;
  member["absent_ms"] = record.absent_ms;
  member["participation"] = participation ? boost::json::value(*participation) : nullptr;
  return member;
}

}  // namespace

std::string format_members_json(const ChainContext& chain, const MemberTable& table, uint64_t wall_time_ms) {
  boost::json::array validators;
  boost::json::array servers;
  for (const NodeId id : list_members(chain)) {
    (id.role == NodeRole::validator ? validators : servers).push_back(describe_member(chain, id, table));
  }
  return boost::json::serialize(boost::json::object{{"chain_id", format_hex(chain.chain_id)},
                                                    {"epoch", chain.membership.epoch},
                                                    {"release", format_release(chain.membership.release)},
                                                    {"time_ms", wall_time_ms},
                                                    {"validators", std::move(validators)},
                                                    {"servers", std::move(servers)}});
}

std::string format_validator_metrics(const ChainContext& chain, const MemberTable& table) {
  using prometheus::MetricType;
  std::vector<prometheus::MetricFamily> families{
      {"proofledger_validator_last_vote_timestamp_seconds", "When this producer last saw the validator vote",
       MetricType::Gauge},
      {"proofledger_validator_absent_seconds", "Time with final blocks since then", MetricType::Gauge},
      {"proofledger_validator_participation_ratio", "Share of about the last day in which the validator voted",
       MetricType::Gauge}};
  for (const NodeId id : list_members(chain)) {
    if (id.role != NodeRole::validator) continue;
    const auto add_sample = [&](size_t family_index, double value) {
      prometheus::ClientMetric& metric = families[family_index].metric.emplace_back();
      metric.label.push_back({"validator", format_node_id(id)});
      metric.gauge.value = value;
    };
    const MemberRecord& record = table.get_record(chain.get_identity_key(id));
    if (record.last_vote_time_ms != 0) add_sample(0, static_cast<double>(record.last_vote_time_ms) / 1000);
    add_sample(1, static_cast<double>(record.absent_ms) / 1000);
    if (const std::optional<double> participation = compute_participation(record)) add_sample(2, *participation);
  }
  return prometheus::TextSerializer().Serialize(families);
}

std::map<std::string, uint64_t> sum_member_stakes(const ChainContext& chain, const MemberTable& table) {
  uint64_t absent_stake = 0;
  std::map<ReleaseNumber, uint64_t> ready_stakes;
  for (const ValidatorMember& validator : chain.membership.validators) {
    const MemberRecord& record = table.get_record(validator.identity_key);
    if (std::cmp_greater_equal(record.absent_ms, 24h / 1ms)) absent_stake += validator.stake;
    if (!record.report || !table.is_online(validator.identity_key).value_or(record.absent_ms == 0)) continue;
    for (const ReleaseNumber release : record.report->ready_releases) {
      if (release > chain.membership.release) ready_stakes[release] += validator.stake;
    }
  }
  std::map<std::string, uint64_t> totals;
  for (const auto& [release, stake] : ready_stakes) {
    if (totals.size() < ready_release_count_max) totals["stake_ready_for_" + format_release(release)] = stake;
  }
  totals["stake_absent_for_a_day"] = absent_stake;
  return totals;
}

}  // namespace proofledger
