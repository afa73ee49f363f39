#pragma once

#include "api/messages.hpp"

namespace proofledger {

/// Calls `visit` with each `Part` anywhere in `value`, which is a ClientResponse or a part of one.
template <typename Part, typename Value, typename Visitor>
void visit_response_parts(const Value& value, const Visitor& visit) {
  using namespace codec_detail;
  const auto visit_child = [&](const auto& child) { visit_response_parts<Part>(child, visit); };
  if constexpr (std::is_same_v<Value, Part>) {
    visit(value);
  } else if constexpr (is_instance<Value, std::vector>) {
    std::ranges::for_each(value, visit_child);
  } else if constexpr (is_instance<Value, std::optional>) {
    if (value) visit_child(*value);
  } else if constexpr (is_instance<Value, std::variant>) {
    std::visit(visit_child, value);
  } else if constexpr (std::is_aggregate_v<Value> && !is_raw<Value> && !std::is_same_v<Value, Transaction> &&
                       !std::is_same_v<Value, FinalityProof>) {
    boost::pfr::for_each_field(value, [&](const auto& field) { visit_child(field); });
  }
}

/// Limits the bytes of one producer's responses that wait in one queue.
inline constexpr size_t deferred_size_max_per_producer = 2 * message_size_max;

}  // namespace proofledger
