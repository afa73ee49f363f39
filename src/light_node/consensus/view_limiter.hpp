#pragma once

#include <algorithm>

#include "base/time.hpp"
#include "chain/chain_context.hpp"

namespace proofledger {

inline constexpr View view_jump_max = 4096;

/// Keeps lying producers from using up the views. A view that no quorum has reached is admitted only below a ceiling,
/// which rises by view_jump_max a second at most. A node that is far behind still gets there, step by step.
class ViewLimiter {
 public:
  /// `view` is in this node's own records, or certified.
  void trust_view(View view) { ceiling_ = std::max(ceiling_, view + view_jump_max); }

  /// Returns the highest admissible view that is at most `view`.
  View limit_view(View view, TimePoint now) {
    if (view > ceiling_ && now >= next_step_time_) {
      ceiling_ += view_jump_max;
      next_step_time_ = now + 1s;
    }
    return std::min(view, ceiling_);
  }

 private:
  View ceiling_ = view_jump_max;
  TimePoint next_step_time_ = TimePoint::min();
};

}  // namespace proofledger
