#include "objects/token_shipper.hpp"

#include "files/text_file.hpp"
#include "objects/object_reads.hpp"

namespace proofledger {

Status TokenShipper::ship_registry() {
  constexpr uint64_t read_back_interval = 10;
  // Only a sealed registry has this file.
  const Result<std::string> text = read_text_file(path_);
  if (!text) return {};
  Bytes content = seal_object(Bytes(text->begin(), text->end()));
  if (content == shipped_content_) {
    if (++call_count_ % read_back_interval != 0) return {};
    const Result<Bytes> stored_content = store_.read_object(key_, std::nullopt);
    if (stored_content == content) return {};
    if (!stored_content && !is_object_damage(stored_content.error())) return tl::unexpected(stored_content.error());
    shipped_content_.clear();
  }
  return store_.write_object(key_, content).map([&] { shipped_content_ = std::move(content); });
}

}  // namespace proofledger
