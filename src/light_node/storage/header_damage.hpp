#pragma once

#include "storage/header_store.hpp"

namespace proofledger {

/// Returns true if a read found `height` damaged, and it was not repaired since. Never waits for I/O.
bool is_height_damaged(const HeaderStore& store, Height height);

/// Returns the first height after `previous_height`, in cyclic order, that begins a range of consecutive damaged
/// heights. Never waits for I/O.
std::optional<Height> find_damaged_range_start(const HeaderStore& store, Height previous_height);

/// Returns the first height after `previous_height`, in cyclic order, that HeaderStore::read_header() found damaged
/// since the last call. Never waits for I/O.
std::optional<Height> take_demanded_height(HeaderStore& store, Height previous_height);

}  // namespace proofledger
