#include <gtest/gtest.h>

#include "ids/id_model.hpp"
#include "ids/id_view.hpp"

namespace proofledger {
namespace {

constexpr std::array<AccountId, 3> account_ids{0, 1, 5000};

struct LoggedChange {
  Height height = 0;
  AccountId account_id = 0;
  ModelState value;
};

/// Drives both views as a producer does: the committer's cursor and finalized height lag behind the executor's.
class ViewDriver {
 public:
  explicit ViewDriver(uint64_t seed) : random_(seed) {}

  void run_random_steps(bool merges_heights = false);
  void check_pinned_tries();

 private:
  void execute_block() {
    ++executed_height_;
    for (size_t count = random_() % 150; count > 0; --count) {
      const AccountId account_id = account_ids[random_() % 8 == 0 ? 0 : 1 + random_() % 2];
      const ModelState change = drawn_.draw_change(random_);
      drawn_.set_state(change);
      ASSERT_EQ(executor_.get_state(account_id, change.slot, change.index), AttemptState::unused);
      executor_.set_state(executed_height_, account_id, change.slot, change.index, change.state);
      log_.push_back({executed_height_, account_id, change});
    }
  }

  void roll_back(Height height) {
    move_cursor(std::min(cursor_, count_changes(height)));
    for (; log_.size() > count_changes(height); log_.pop_back()) {
      const auto& [change_height, account_id, change] = log_.back();
      executor_.unset_state(change_height, account_id, change.slot, change.index);
      ASSERT_EQ(executor_.get_state(account_id, change.slot, change.index), AttemptState::unused);
    }
    executed_height_ = height;
  }

  void move_cursor(size_t target) {
    for (; cursor_ < target; ++cursor_) {
      const auto& [height, account_id, change] = log_[cursor_];
      committer_.set_state(height, account_id, change.slot, change.index, change.state);
    }
    while (cursor_ > target) {
      const auto& [height, account_id, change] = log_[--cursor_];
      committer_.unset_state(height, account_id, change.slot, change.index);
    }
  }

  size_t count_changes(Height height) const {
    return static_cast<size_t>(std::ranges::upper_bound(log_, height, {}, &LoggedChange::height) - log_.begin());
  }

  IdModel build_model(AccountId account_id, size_t change_count) const {
    IdModel model;
    for (const LoggedChange& change : std::span(log_).first(change_count)) {
      if (change.account_id == account_id) model.set_state(change.value);
    }
    return model;
  }

  void check_states() {
    for (size_t position = 0; position < log_.size(); position += 1 + random_() % 20) {
      const auto& [height, account_id, change] = log_[position];
      const auto get_expected = [&](bool is_set) { return is_set ? log_[position].value.state : AttemptState::unused; };
      ASSERT_EQ(executor_.get_state(account_id, change.slot, change.index), change.state);
      ASSERT_EQ(executor_.get_finalized_state(account_id, change.slot, change.index),
                get_expected(height <= finalized_height_));
      ASSERT_EQ(committer_.get_state(account_id, change.slot, change.index), get_expected(position < cursor_));
      ASSERT_EQ(committer_.get_finalized_state(account_id, change.slot, change.index),
                get_expected(height <= stored_height_));
    }
  }

  void check_roots(AccountId account_id) {
    const IdModel current = build_model(account_id, cursor_);
    const IdModel finalized = build_model(account_id, count_changes(stored_height_));
    ASSERT_EQ(committer_.compute_root(account_id), current.compute_root());
    ASSERT_EQ(committer_.get_finalized_root(account_id), finalized.compute_root());
    const std::vector slots{current.draw_change(random_).slot, current.draw_change(random_).slot};
    const PartialIdTrie paths = committer_.extract_paths(account_id, slots);
    ASSERT_EQ(paths.compute_root(), current.compute_root());
    ASSERT_EQ(decode<PartialIdTrie>(encode(paths)).value().extract_paths(slots), paths);
    for (uint32_t index = 0; index < 64; ++index) {
      for (const IdSlot& slot : slots) ASSERT_EQ(paths.get_state(slot, index), current.get_state(slot, index));
    }
    ASSERT_EQ(committer_.extract_finalized_paths(account_id, slots).compute_root(), finalized.compute_root());
  }

  uint64_t draw_between(uint64_t minimum, uint64_t maximum) { return minimum + random_() % (maximum - minimum + 1); }

  std::mt19937_64 random_;
  std::shared_ptr<IdStore> store_ = std::make_shared<IdStore>();
  IdOverlayView executor_{store_};
  IdTrieView committer_{store_};
  IdModel drawn_;
  std::vector<LoggedChange> log_;
  size_t cursor_ = 0;
  Height executed_height_ = 0;
  Height finalized_height_ = 0;
  Height stored_height_ = 0;
};

void ViewDriver::run_random_steps(bool merges_heights) {
  for (int step = 0; step < 200 && !testing::Test::HasFatalFailure(); ++step) {
    const uint64_t action = random_() % 8;
    if (action < 3) {
      execute_block();
    } else if (action == 3) {
      roll_back(draw_between(finalized_height_, executed_height_));
    } else if (action == 4) {
      executor_.finalize(finalized_height_ = draw_between(finalized_height_, executed_height_));
    } else if (action == 5) {
      stored_height_ = draw_between(stored_height_, finalized_height_);
      move_cursor(std::max(cursor_, count_changes(stored_height_)));
      committer_.finalize(stored_height_);
    } else {
      move_cursor(draw_between(count_changes(stored_height_), log_.size()));
    }
    if (merges_heights && random_() % 2 == 0) committer_.update_tries_together();
    if (random_() % 3 == 0) check_roots(account_ids[random_() % account_ids.size()]);
    if (random_() % 3 == 0) check_states();
  }
}

void ViewDriver::check_pinned_tries() {
  std::vector<std::pair<IdTries, size_t>> pins;
  while (executed_height_ < 5) {
    execute_block();
    move_cursor(log_.size());
    committer_.finalize(executed_height_);
    pins.emplace_back(store_->pin_tries(), log_.size());
  }
  for (const auto& [tries, change_count] : pins) {
    for (const AccountId account_id : account_ids) {
      EXPECT_EQ(get_id_root_hash(tries.get_root(account_id)), build_model(account_id, change_count).compute_root());
    }
  }
  EXPECT_EQ(pins.back().first.find_next_account(2), 5000);
  EXPECT_EQ(pins.back().first.find_next_account(5001), std::nullopt);
}

TEST(IdViewTest, MatchesModelAcrossRollbacks) {
  for (uint64_t seed = 0; seed < 10; ++seed) ViewDriver(seed).run_random_steps();
}

TEST(IdViewTest, VersionsOfSeveralHeightsMatchTheModel) {
  for (uint64_t seed = 0; seed < 10; ++seed) ViewDriver(seed).run_random_steps(/*merges_heights=*/true);
}

TEST(IdViewTest, FinalizingABlockKeepsTheTriesOfLaterOnes) {
  IdTrieView view;
  for (uint8_t height = 1; height <= 3; ++height) view.set_state(height, 0, {{height}}, 0, AttemptState::applied);
  const IdNodePtr root = view.get_trie(0);
  view.finalize(1);
  EXPECT_EQ(view.get_trie(0), root);
}

TEST(IdViewTest, PinnedTriesIgnoreLaterBlocks) {
  ViewDriver(1).check_pinned_tries();
}

}  // namespace
}  // namespace proofledger
