#pragma once

#include <functional>

#include "runtime/node.hpp"

namespace proofledger {

/// Runs instead of a node that cannot use its disk, so that monitoring can tell the cause. It has no links and writes
/// nothing.
class HaltedNode final : public Node {
 public:
  struct Cause {
    /// The status field that is reported as 1.
    std::string field_name;
    /// Once it returns true, this node asks to be replaced.
    std::function<bool()> can_resume;
  };

  explicit HaltedNode(Cause cause) : cause_(std::move(cause)) {}

  void on_connected(NodeId) override {}
  void on_disconnected(NodeId) override {}
  Status on_message(NodeId, Channel, ByteSpan) override { return {}; }
  NodeStatus get_status() const override { return {.numbers = {{cause_.field_name, 1}}}; }
  bool is_slot_outdated() const override { return cause_.can_resume(); }

 private:
  Cause cause_;
};

}  // namespace proofledger
