#include "webhook/webhook_delivery.hpp"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <random>
#include <thread>

#include "base/hex.hpp"
#include "files/data_directory_lock.hpp"
#include "files/text_file.hpp"
#include "stream/outcome_json.hpp"

namespace proofledger {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration first_retry_delay = 250ms;
constexpr Duration retry_delay_max = 60s;
/// Without outcomes the cursor is stored too, so that it does not fall behind the producers' retention.
constexpr Duration idle_store_interval = 10s;
/// Within a backlog. A sync for each request would take longer than the request.
constexpr Duration busy_store_interval = 100ms;

/// One line: the chain, the wallet and the cursor.
class CursorFile {
 public:
  CursorFile(const DeliveryOptions& options, const Hash& chain_id, const char* name)
      : path_(options.state_directory / name),
        subject_(fmt::format("{} {} ", format_hex(chain_id),
                             options.account_id ? std::to_string(*options.account_id) : "all")) {}

  Result<std::optional<OutcomeCursor>> load_cursor() const {
    if (!std::filesystem::exists(path_)) return std::nullopt;
    const Result<std::string> text = read_text_file(path_);
    PROOFLEDGER_RETURN_IF_ERROR(text);
    if (text->starts_with(subject_) && text->ends_with('\n')) {
      if (const auto cursor = parse_outcome_cursor(text->substr(subject_.size(), text->size() - subject_.size() - 1)))
        return *cursor;
    }
    return make_error("state_mismatch",
                      "{} is damaged, or of another chain or wallet; each stream needs its own --state-directory",
                      path_.string());
  }

  /// Does nothing if the last cursor is equal, or was stored less than `interval` ago.
  void store_cursor(const OutcomeCursor& cursor, Duration interval = {}) {
    if (stored_cursor_ && (cursor == *stored_cursor_ || Clock::now() < store_time_ + interval)) return;
    replace_text_file(path_, fmt::format("{}{}\n", subject_, format_outcome_cursor(cursor)), Durability::synced);
    stored_cursor_ = cursor;
    store_time_ = Clock::now();
  }

 private:
  std::filesystem::path path_;
  std::string subject_;
  std::optional<OutcomeCursor> stored_cursor_;
  Clock::time_point store_time_;
};

class Delivery {
 public:
  Delivery(Client& client, WebhookEndpoint& endpoint, const DeliveryOptions& options)
      : client_(client),
        endpoint_(endpoint),
        options_(options),
        file_(options, client.get_chain().chain_id, "cursor"),
        sent_file_(options, client.get_chain().chain_id, "sent") {}

  Result<DeliveryTotals> follow_stream() {
    PROOFLEDGER_RETURN_IF_ERROR(open_stream());
    delivered_cursor_ = stream_->get_cursor();
    file_.store_cursor(delivered_cursor_);
    options_.log_line(fmt::format("delivering from height {}", stream_->get_cursor().position.height));
    for (;;) {
      const auto page = retry_read([&] { return stream_->read_page(); });
      PROOFLEDGER_RETURN_IF_ERROR(page);
      if (!page->empty() && page->back().cursor.position > sent_position_) {
        sent_file_.store_cursor(page->back().cursor);
        sent_position_ = page->back().cursor.position;
      }
      for (size_t offset = 0; offset < page->size(); offset += options_.batch_size) {
        const auto batch =
            std::span(*page).subspan(offset, std::min<size_t>(options_.batch_size, page->size() - offset));
        PROOFLEDGER_RETURN_IF_ERROR(deliver_batch(batch));
        delivered_cursor_ = batch.back().cursor;
        file_.store_cursor(delivered_cursor_, batch.end() == std::span(*page).end() ? Duration() : busy_store_interval);
      }
      if (!stream_->is_current()) continue;
      delivered_cursor_ = stream_->get_cursor();
      file_.store_cursor(delivered_cursor_, options_.ends_when_current ? Duration() : idle_store_interval);
      if (options_.ends_when_current) return totals_;
      if (page->empty()) std::this_thread::sleep_for(OutcomeStream::poll_interval);
    }
  }

 private:
  Status open_stream() {
    const Result<std::optional<OutcomeCursor>> stored = file_.load_cursor();
    PROOFLEDGER_RETURN_IF_ERROR(stored);
    const Result<std::optional<OutcomeCursor>> sent = sent_file_.load_cursor();
    PROOFLEDGER_RETURN_IF_ERROR(sent);
    // The block of a later cursor descends from that of `sent`, which may be pruned or precede the checkpoint by now.
    if (const std::optional<OutcomeCursor>& cursor = *sent;
        cursor && (!*stored || cursor->position > (*stored)->position)) {
      PROOFLEDGER_RETURN_IF_ERROR(
          retry_read([&] { return OutcomeStream::open(client_, options_.account_id, cursor); }));
      sent_position_ = cursor->position;
    }
    std::optional<OutcomeCursor> start = *stored;
    if (!start && options_.first_height) start = {.position = {*options_.first_height, 0}};
    auto stream = retry_read([&] { return OutcomeStream::open(client_, options_.account_id, start); });
    PROOFLEDGER_RETURN_IF_ERROR(stream);
    stream_ = std::move(*stream);
    return {};
  }

  /// Returns false if `attempt_count` was the last attempt.
  bool wait_for_retry(uint32_t attempt_count, std::string_view cause, Duration delay_min = {}) {
    if (attempt_count >= options_.attempt_count_max) return false;
    const Duration limit = std::min(first_retry_delay * (1 << std::min(attempt_count - 1, 16U)), retry_delay_max);
    const Duration delay =
        std::max(delay_min, Duration(std::uniform_int_distribution(limit.count() / 2, limit.count())(random_)));
    options_.log_line(fmt::format("attempt {} failed: {}; the next is in {} ms", attempt_count, cause, delay / 1ms));
    std::this_thread::sleep_for(delay);
    return true;
  }

  template <typename Read>
  std::invoke_result_t<Read> retry_read(const Read& read) {
    for (uint32_t attempt_count = 1;; ++attempt_count) {
      auto result = read();
      if (result || !is_transient_error(result.error()) || !wait_for_retry(attempt_count, result.error().message))
        return result;
    }
  }

  std::string format_body(std::span<const StreamedOutcome> batch) const {
    boost::json::object body{{"type", "outcomes.final"}, {"chain_id", format_hex(client_.get_chain().chain_id)}};
    if (options_.account_id) body["wallet"] = *options_.account_id;
    boost::json::array& events = body["data"].emplace_array();
    for (const StreamedOutcome& outcome : batch) {
      boost::json::object event = format_outcome_json(outcome.receipt, stream_->get_registry(), outcome.effect);
      if (options_.includes_receipts)
        event["receipt"] = boost::json::parse(format_receipt_text(client_, outcome.receipt));
      events.push_back(std::move(event));
    }
    return boost::json::serialize(body);
  }

  Status deliver_batch(std::span<const StreamedOutcome> batch) {
    const std::string body = format_body(batch);
    // A receiver that drops a repeated id then drops only an equal body.
    const std::string message_id =
        "msg_" + format_hex(hash_bytes(HashDomain("proofledger webhook message"), as_byte_span(body)));
    for (uint32_t attempt_count = 1;; ++attempt_count) {
      // An outage of the receiver can outlast a restore.
      PROOFLEDGER_RETURN_IF_ERROR(client_.check_chain());
      ++totals_.request_count;
      const std::optional<DeliveryFailure> failure = endpoint_.post_message(message_id, body);
      if (!failure) break;
      file_.store_cursor(delivered_cursor_);
      if (failure->is_gone || !wait_for_retry(attempt_count, failure->cause, failure->retry_delay)) {
        return make_error("delivery_failed",
                          "attempt {} to deliver the outcomes from height {} ended with {}; a new run resumes there",
                          attempt_count, batch.front().receipt.get_height(), failure->cause);
      }
    }
    totals_.event_count += batch.size();
    return {};
  }

  Client& client_;
  WebhookEndpoint& endpoint_;
  const DeliveryOptions& options_;
  CursorFile file_;
  /// Follows the last outcome that may have been sent. The receiver can have stored one without acknowledging it, so a
  /// restore that loses it must stop the delivery too.
  CursorFile sent_file_;
  OutcomePosition sent_position_;
  std::unique_ptr<OutcomeStream> stream_;
  /// The receiver has accepted all outcomes before it.
  OutcomeCursor delivered_cursor_;
  DeliveryTotals totals_;
  std::mt19937_64 random_{std::random_device()()};
};

}  // namespace

Result<DeliveryTotals> deliver_outcomes(Client& client, WebhookEndpoint& endpoint, const DeliveryOptions& options) {
  const auto lock = DataDirectoryLock::acquire(options.state_directory);
  PROOFLEDGER_RETURN_IF_ERROR(lock);
  return Delivery(client, endpoint, options).follow_stream();
}

}  // namespace proofledger
