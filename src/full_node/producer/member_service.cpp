#include "producer/member_service.hpp"

#include "producer/member_format.hpp"
#include "storage/value_file.hpp"

namespace proofledger {
namespace {

constexpr FileFormat table_format{{'P', 'L', 'M', 'E', 'M', 'B', 'E', 'R'}, 1};
constexpr Duration tick_interval = 1s;
/// A restart loses at most this much of the table. With 4,000 validators the file has 0.7 MB.
constexpr Duration store_interval = 5s;

struct StoredRecord {
  PublicKey identity_key;
  MemberRecord record;
};

// The table only informs, so a holder starts without it.
MemberRecords load_records(const Runtime& runtime, const std::filesystem::path& path, const Hash& chain_id) {
  Result<std::vector<StoredRecord>> stored;
  try {
    stored = read_value_file<std::vector<StoredRecord>>(runtime.file_system, path, {table_format, chain_id});
  } catch (const IoError& error) {
    stored = make_error("io_error", "{}", error.what());
  }
  if (!stored) runtime.logger.warn("ignoring {}: {}", path.string(), stored.error().message);
  MemberRecords records;
  for (auto& [key, record] : stored.value_or(std::vector<StoredRecord>())) records.emplace(key, std::move(record));
  return records;
}

}  // namespace

MemberService::MemberService(const Runtime& runtime, const LedgerNode& node,
                             std::shared_ptr<TransportHandler> node_handler,
                             const std::filesystem::path& data_directory)
    : runtime_(runtime),
      node_(node),
      node_handler_(std::move(node_handler)),
      path_(data_directory / "members"),
      queue_(runtime.scheduler.create_job_queue("members", 1)),
      table_(load_records(runtime, path_, node.get_epochs().get_chain()->chain_id)),
      next_store_time_(runtime.scheduler.get_time() + store_interval) {
  runtime.scheduler.schedule_periodic(tick_interval, [this] { run_tick(); });
}

void MemberService::on_connected(NodeId peer) {
  if (peer.role == NodeRole::producer) holders_[peer] = false;
  node_handler_->on_connected(peer);
}

void MemberService::on_disconnected(NodeId peer) {
  holders_.erase(peer);
  node_handler_->on_disconnected(peer);
}

std::vector<MemberReport> MemberService::add_reports(NodeId sender, std::vector<MemberReport> reports) {
  const std::shared_ptr<const ChainContext> chain = node_.get_epochs().get_chain();
  std::vector<MemberReport> superseding;
  std::map<NodeId, MemberReport>& unverified = unverified_reports_[sender];
  for (MemberReport& report : reports) {
    if (sender.role != NodeRole::producer && unverified.size() >= relayed_report_count_max) break;
    if (table_.is_report_new(*chain, report)) {
      unverified[report.node] = std::move(report);
      continue;
    }
    // A holder forwards no answer to another member.
    if (!chain->is_member(report.node) || (sender.role == NodeRole::producer && report.node != sender)) continue;
    const std::optional<MemberReport>& stored = table_.get_record(chain->get_identity_key(report.node)).report;
    if (stored && stored->node == report.node && *stored != report) superseding.push_back(*stored);
  }
  return superseding;
}

void MemberService::run_tick() {
  const std::shared_ptr<const ChainContext> chain = node_.get_epochs().get_chain();
  table_.add_sample(*chain, node_.get_status(), runtime_.scheduler.get_time(), runtime_.scheduler.get_wall_time_ms());
  totals_ = sum_member_stakes(*chain, table_);
  for (auto& [holder, has_table] : holders_) {
    if (!std::exchange(has_table, true)) send_table(holder);
  }
  verify_reports();
  store_table();
}

void MemberService::verify_reports() {
  if (unverified_reports_.empty() || std::exchange(is_verifying_, true)) return;
  const std::shared_ptr<const ChainContext> chain = node_.get_epochs().get_chain();
  // Each report has a flag that says whether a holder sent it, and so has sent it to all.
  using FlaggedReports = std::vector<std::pair<MemberReport, bool>>;
  run_job(
      queue_,
      [chain, reports_by_sender = std::exchange(unverified_reports_, {})] {
        FlaggedReports authentic;
        std::map<NodeId, MemberReport> verified;
        for (const auto& [sender, reports] : reports_by_sender) {
          for (const auto& [id, report] : reports) {
            if (verified[id] == report) continue;
            if (!is_member_report_authentic(*chain, report)) continue;
            verified[id] = report;
            authentic.emplace_back(report, sender.role == NodeRole::producer);
          }
        }
        return authentic;
      },
      [this, chain](const FlaggedReports& authentic) {
        is_verifying_ = false;
        std::vector<MemberReport> forwarded;
        for (const auto& [report, is_from_holder] : authentic) {
          if (!table_.is_report_new(*chain, report)) continue;
          table_.set_report(*chain, report);
          if (!is_from_holder) forwarded.push_back(report);
        }
        if (forwarded.empty()) return;
        const SharedBytes message = encode_report_message(forwarded);
        for (const auto& [holder, has_table] : holders_) runtime_.transport.send(holder, Channel::membership, message);
      });
}

void MemberService::send_table(NodeId holder) const {
  std::vector<MemberReport> reports;
  for (const auto& [key, record] : table_.get_records()) {
    if (record.report) reports.push_back(*record.report);
  }
  if (!reports.empty()) runtime_.transport.send(holder, Channel::membership, encode_report_message(reports));
}

void MemberService::store_table() {
  if (runtime_.scheduler.get_time() < next_store_time_ || std::exchange(is_storing_, true)) return;
  next_store_time_ = runtime_.scheduler.get_time() + store_interval;
  queue_.submit(make_store_job(), [this] { is_storing_ = false; });
}

Callback MemberService::make_store_job() const {
  std::vector<StoredRecord> stored;
  for (const auto& [key, record] : table_.get_records()) stored.push_back({key, record});
  return [this, chain_id = node_.get_epochs().get_chain()->chain_id, stored = std::move(stored)] {
    try {
      write_value_file(runtime_.file_system, path_, {table_format, chain_id}, stored);
    } catch (const IoError& error) {
      runtime_.logger.warn("cannot store {}: {}", path_.string(), error.what());
    }
  };
}

bool MemberService::handle_request(const HttpRequest& request, const HttpResponder& respond) const {
  const bool is_metrics = request.path == "/metrics/validators";
  if (request.method != "GET" || (!is_metrics && request.path != "/v1/members")) return false;
  const std::shared_ptr<const ChainContext> chain = node_.get_epochs().get_chain();
  if (is_metrics) {
    respond({.content_type = "text/plain; version=0.0.4", .body = format_validator_metrics(*chain, table_)});
  } else {
    respond({.body = format_members_json(*chain, table_, runtime_.scheduler.get_wall_time_ms())});
  }
  return true;
}

}  // namespace proofledger
