#include "recovery/certificate_exchange.hpp"

#include "storage/missing_certificates.hpp"

namespace proofledger {
namespace {

/// Each certificate costs a signature check, so only one for this many headers is transferred.
constexpr size_t proof_header_count_target = 16;
/// Of two consecutive proofs, one has over half of the target.
constexpr size_t certificate_count_max = (2 * certificate_range_size / proof_header_count_target) + 1;
constexpr Duration response_timeout = 2s;
constexpr size_t queued_size_max = size_t{4} << 20;

/// Calls `visit` with the consecutive proofs that cover `range`, until it returns false or one is unreadable. Blocking.
void visit_proofs(const HeaderStore& store, const CertificateRequest& range,
                  const std::function<bool(const FinalityProof&)>& visit) {
  for (Height height = std::max(range.first_height, store.get_pruned_height() + 1); height <= range.last_height;) {
    const auto proof = store.read_finality_proof(height, proof_header_count_target);
    if (!proof || !visit(*proof)) return;
    height += proof->headers.size();
  }
}

/// Returns the part of `range` from its first long proof to the end of its last one. Blocking.
std::optional<CertificateRequest> find_long_proofs(const HeaderStore& store, const CertificateRequest& range) {
  std::optional<CertificateRequest> part;
  visit_proofs(store, range, [&](const FinalityProof& proof) {
    if (proof.headers.size() <= proof_header_count_target) return true;
    part = {part ? part->first_height : proof.headers.front().height,
            std::min(range.last_height, proof.headers.back().height)};
    return true;
  });
  return part;
}

/// Returns those of `certificates` before the first invalid one that finalize a stored header in `range`. Blocking.
std::vector<QuorumCertificate> select_valid_certificates(const RecoveryContext& context,
                                                         const CertificateRequest& range,
                                                         std::span<const QuorumCertificate> certificates) {
  std::vector<QuorumCertificate> valid_certificates;
  std::shared_ptr<const ChainContext> chain;
  for (const QuorumCertificate& certificate : certificates) {
    const Height height = certificate.vote.justify_tip.height;
    if (height < range.first_height || height > range.last_height) continue;
    const auto header = context.header_store.read_header(height);
    if (!header) continue;
    if (!chain || chain->membership.epoch != header->epoch) chain = context.epochs.find_chain(header->epoch);
    if (!chain || !verify_finality_proof(*chain, {{*header}, certificate})) break;
    valid_certificates.push_back(certificate);
  }
  return valid_certificates;
}

}  // namespace

CertificateExchange::CertificateExchange(const RecoveryContext& context)
    : context_(context), queue_(context.holder.runtime.scheduler.create_job_queue("certificate-exchange", 1)) {}

void CertificateExchange::update() {
  if (requested_index_ && context_.holder.get_time() >= deadline_) {
    requested_index_.reset();
    return check_range({});
  }
  if (range_ || !context_.host.has_current_state() || context_.list_sources().empty()) return;
  const auto height = take_uncertified_height(context_.header_store);
  if (!height) return;
  range_ = {*height, *height + certificate_range_size - 1};
  const std::set<uint32_t> sources = context_.list_sources();
  source_indexes_.assign(sources.begin(), sources.end());
  std::ranges::rotate(source_indexes_, source_indexes_.begin() + static_cast<ptrdiff_t>(*height % sources.size()));
  check_range({});
}

void CertificateExchange::check_range(std::vector<QuorumCertificate> certificates) {
  run_job(
      queue_,
      [this, range = *range_, certificates = std::move(certificates)] {
        add_certificates(context_.header_store, select_valid_certificates(context_, range, certificates));
        return find_long_proofs(context_.header_store, range);
      },
      [this](const std::optional<CertificateRequest>& part) {
        // If no source has the certificates now, the next scrub of the headers finds the range again.
        if (part && !source_indexes_.empty()) return request_range(*part);
        range_.reset();
      });
}

void CertificateExchange::request_range(const CertificateRequest& request) {
  range_ = request;
  requested_index_ = source_indexes_.back();
  source_indexes_.pop_back();
  const bool is_sent =
      *requested_index_ < context_.holder.peers.get_count() && context_.send(*requested_index_, request);
  deadline_ = context_.holder.get_time() + (is_sent ? response_timeout : 0s);
}

void CertificateExchange::handle_response(uint32_t sender_index, CertificateResponse response) {
  if (requested_index_ != sender_index || response.first_height != range_->first_height) return;
  requested_index_.reset();
  response.certificates.resize(std::min(response.certificates.size(), certificate_count_max));
  check_range(std::move(response.certificates));
}

void CertificateExchange::handle_request(uint32_t sender_index, const CertificateRequest& request) {
  if (request.last_height < request.first_height ||
      request.last_height - request.first_height >= certificate_range_size ||
      context_.get_queued_size(sender_index) > queued_size_max || !served_indexes_.insert(sender_index).second) {
    return;
  }
  run_job(
      queue_,
      [this, request] {
        CertificateResponse response{request.first_height};
        visit_proofs(context_.header_store, request, [&](const FinalityProof& proof) {
          if (proof.headers.back().height <= request.last_height) response.certificates.push_back(proof.certificate);
          return response.certificates.size() < certificate_count_max;
        });
        return response;
      },
      [this, sender_index](CertificateResponse response) {
        served_indexes_.erase(sender_index);
        context_.send(sender_index, std::move(response));
      });
}

}  // namespace proofledger
