#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <utility>

namespace proofledger {

/// An optional, immutable value that takes one pointer in its owner. Copies share the value, also across threads.
template <typename Value>
class HeapOptional {
 public:
  using value_type = Value;

  HeapOptional() = default;
  explicit HeapOptional(Value value) : node_(new Node(std::move(value))) {}

  explicit operator bool() const { return node_ != nullptr; }
  /// Returns null without a value.
  const Value* get() const { return node_ ? &node_->value : nullptr; }
  const Value& operator*() const { return node_->value; }
  const Value* operator->() const { return &node_->value; }
  bool operator==(const HeapOptional& other) const {
    return node_ == other.node_ || (node_ && other.node_ && **this == *other);
  }

 private:
  struct Node : boost::intrusive_ref_counter<Node> {
    explicit Node(Value initial_value) : value(std::move(initial_value)) {}
    Value value;
  };

  boost::intrusive_ptr<const Node> node_;
};

}  // namespace proofledger
