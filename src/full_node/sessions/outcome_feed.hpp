#pragma once

#include <functional>

#include "access/grant.hpp"
#include "api/history_messages.hpp"
#include "chain/block_header.hpp"

namespace proofledger {

/// The outcomes of one final block that some watcher has selected. Immutable, so any thread may read it.
struct FeedBlock {
  BlockReference reference;
  /// In the order of the block, and with their currencies.
  OutcomesAnswer page;
  /// Each has ascending indexes of `page.entries`.
  std::vector<std::vector<uint32_t>> selections;
  /// Takes ascending indexes of the block's outcomes.
  std::function<BlockReceipts(std::vector<uint32_t>)> create_receipts;
};

struct FeedNotice {
  Height height = 0;
  /// It expires after a second. If it is null, any block up to `height` may have outcomes that were not reported.
  std::weak_ptr<const FeedBlock> block;
  size_t selection_index = 0;
};

/// Reports the outcomes of new final blocks from memory, to those who watch their accounts. A watcher costs nothing
/// while no block concerns it. Used on the protocol thread.
class OutcomeFeed {
 public:
  using WatcherId = uint64_t;
  using NoticeHandler = std::function<void(const FeedNotice&)>;

  virtual ~OutcomeFeed() = default;

  /// Reports the blocks above the current finalized height, in ascending order, that have an outcome on a statement of
  /// the accounts of the grant `accounts`. The caller checks the scope.
  virtual WatcherId add_watcher(const GrantPtr& accounts, NoticeHandler on_notice) = 0;
  /// A handler may call it.
  virtual void remove_watcher(WatcherId id) = 0;
  /// Returns the last block up to which all notices have been delivered, if its hash is known.
  virtual std::optional<BlockReference> get_reported_block() const = 0;
};

}  // namespace proofledger
