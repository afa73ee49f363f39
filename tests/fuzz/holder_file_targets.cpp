// The state files of producers and replicas. An input is the value of a file with a correct checksum.

#include <boost/json.hpp>

#include "access/opened_accounts.hpp"
#include "fuzz/lying_peer.hpp"
#include "fuzz/recording.hpp"
#include "fuzz/targets.hpp"
#include "membership/abandoned_marker.hpp"
#include "net/host.hpp"
#include "producer/conflict_monitor.hpp"
#include "producer/member_format.hpp"
#include "queries/openings_file.hpp"
#include "recovery/scrub_progress.hpp"
#include "simulation/simulated_replica.hpp"
#include "support/temporary_directory.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

// A node refuses to start if these differ from its own.
constexpr FileFormat conflict_format{{'P', 'L', 'C', 'O', 'N', 'F', 'L', 'T'}, 1};
constexpr FileFormat generation_format{{'P', 'L', 'G', 'E', 'N', 'E', 'R', 'A'}, 1};

template <typename Value>
void write_holder_file(FileSystem& file_system, const fs::path& path, const FileIdentity& identity,
                       const Value& value) {
  file_system.create_directories(path.parent_path());
  write_value_file(file_system, path, identity, std::optional(value));
}

/// Restarts a producer after `write_file`. It must report its status, and the cluster must finalize a transfer.
bool restart_producer(const std::function<void(FileSystem&, const Hash& chain_id)>& write_file) {
  SimulatedCluster cluster(make_fuzz_cluster_options());
  cluster.wait_until_ready();
  ClusterMember& producer = cluster.get_member(make_producer_id(2));
  producer.host.crash();
  write_file(producer.host.get_file_system(), cluster.get_chain().chain_id);
  producer.restart();
  const Submission& submission = cluster.get_workload().submit_transfer(1, 2, 1);
  cluster.run_for(500ms);
  cluster.wait_until("a transfer is final", [&] { return submission.record.has_value(); });
  return !producer.get_status().numbers.empty();
}

bool start_with_conflict(const FinalityConflict& conflict) {
  return restart_producer([&](FileSystem& file_system, const Hash& chain_id) {
    write_holder_file(file_system, "/data/evidence/conflicting-finality", {conflict_format, chain_id}, conflict);
  });
}

bool start_with_generation(const StartGeneration& operation) {
  return restart_producer([&](FileSystem& file_system, const Hash& chain_id) {
    write_holder_file(file_system, "/data/consensus/generation", {generation_format, chain_id}, operation);
  });
}

bool start_with_scrub_progress(const ScrubProgress& progress) {
  return restart_producer([&](FileSystem& file_system, const Hash& chain_id) {
    write_scrub_progress(file_system, {"/data/scrub-progress", chain_id}, progress);
  });
}

bool start_with_abandoned_marker(const FinalityProof& proof) {
  SimulatedCluster cluster(make_fuzz_cluster_options());
  SimulatedReplica replica(cluster, 0);
  replica.host.crash();
  write_holder_file(replica.host.get_file_system(), fs::path("/data/chain-0") / abandoned_marker_name,
                    {abandoned_marker_format, cluster.get_chain().chain_id}, proof);
  replica.start_if_stopped();
  cluster.wait_until_ready();
  replica.wait_until_current();
  return true;
}

struct MemberEntry {
  PublicKey identity_key;
  MemberRecord record;
};

/// The value of the file `members`.
using MemberList = std::vector<MemberEntry>;

std::vector<MemberList> make_member_lists() {
  const ChainContext& chain = get_recording().chain;
  MemberList members;
  for (const NodeId id : list_members(chain))
    members.push_back({chain.get_identity_key(id), {MemberReport{id, 1, "0.4.0", {{}}}, 2, 3, 5, 4}});
  MemberList malformed = members;
  malformed.front().record.report = MemberReport{.version = "\xFF"};
  return {members, malformed};
}

bool check_member_list(const MemberList& members) {
  const ChainContext& chain = get_recording().chain;
  MemberRecords records;
  for (const auto& [key, record] : members) records.emplace(key, record);
  MemberTable table(std::move(records));
  for (const uint64_t count : {1U, 2U}) {
    std::ignore = format_validator_metrics(chain, table);
    std::ignore = sum_member_stakes(chain, table);
    boost::system::error_code error;
    std::ignore = boost::json::parse(format_members_json(chain, table, count), error);
    PROOFLEDGER_ASSERT(!error, "the members are not JSON: {}", error.message());
    NodeStatus status;
    status.numbers = {{"ballots_total", count}, {"finalized_height", count}};
    table.add_sample(chain, status, TimePoint(count * 1s), count);
  }
  return true;
}

/// A token must get exactly the accounts of an accepted file.
bool check_openings(const Openings& openings) {
  static const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "openings";
  FileSystem& file_system = get_native_file_system();
  write_value_file(file_system, path, {openings_format, Hash()}, openings);
  const Openings stored = read_openings_file(file_system, path, Hash());
  OpenedAccounts accounts;
  for (const AccountRange& range : stored.ranges) accounts.append_range(range);
  for (const auto& [first, last] : stored.ranges)
    PROOFLEDGER_ASSERT(accounts.contains(first) && accounts.contains(last), "accounts {} to {} are lost", first, last);
  return stored.height != 0;
}

template <typename Value>
FuzzTarget make_seeded_target(std::string name, const Value& seed, bool (*run_value)(const Value&)) {
  return make_value_target<Value>(std::move(name), [seed] { return std::vector{seed}; }, run_value);
}

}  // namespace

std::vector<FuzzTarget> list_holder_file_targets() {
  const auto make_proofs = [] { return find_recorded_values<FinalityProof>(1); };
  const auto make_conflicts = [=] {
    return std::vector{FinalityConflict{make_proofs().at(0), Hash()}, FinalityConflict()};
  };
  return {make_value_target<FinalityConflict>("conflict_restart", make_conflicts, start_with_conflict),
          make_value_target<FinalityProof>("abandoned_restart", make_proofs, start_with_abandoned_marker),
          make_seeded_target("generation_restart", StartGeneration{{{.number = 7}}, {{}}}, start_with_generation),
          make_seeded_target("scrub_restart", ScrubProgress{1, {0, 2, 1, 1}, {{1, 2}}}, start_with_scrub_progress),
          make_value_target<MemberList>("members_state", make_member_lists, check_member_list),
          make_seeded_target("openings_state", Openings{5, Hash(), 0, {{2, 3}, {7, 9}}}, check_openings)};
}

}  // namespace proofledger
