#pragma once

#include <filesystem>

namespace proofledger {

/// Makes all that this process and its children create private to its user, through any library. Call it before other
/// threads start. publish_text_file() writes the exceptions.
void restrict_new_files_to_owner();

/// Removes the access of the group and of others to an existing file or directory. One of another user, such as a
/// volume's mount point, cannot be changed; the same is then done to its entries. Throws filesystem_error.
void restrict_to_owner(const std::filesystem::path& path);

}  // namespace proofledger
