#include "cli/retired_keys.hpp"

#include "base/hex.hpp"
#include "chain/public_key_text.hpp"
#include "files/directory_lock.hpp"
#include "files/text_file.hpp"
#include "net/host.hpp"

namespace proofledger {

namespace fs = std::filesystem;

fs::path get_retired_key_directory(const fs::path& key_file) {
  return fs::weakly_canonical(fs::absolute(key_file)).concat(".retired");
}

fs::path get_retired_key_file(const fs::path& key_file, const PublicKey& public_key) {
  return get_retired_key_directory(key_file) / (format_public_key(public_key) + ".key");
}

Status save_retired_keys(const KeySeed& old_seed, const fs::path& old_key_file, const fs::path& new_key_file) {
  std::vector<KeySeed> seeds{old_seed};
  if (!old_key_file.empty() && fs::exists(get_retired_key_directory(old_key_file))) {
    for (const fs::directory_entry& entry : fs::directory_iterator(get_retired_key_directory(old_key_file))) {
      const fs::path& path = entry.path();
      if (path.extension() != ".key") continue;
      PROOFLEDGER_RETURN_IF_ERROR(read_key_file(path).map([&](const KeySeed& seed) { seeds.push_back(seed); }));
    }
  }
  const fs::path directory = get_retired_key_directory(new_key_file);
  // A repeat after a restore has read every seed from `directory`, which may be read-only.
  if (!old_key_file.empty() && get_retired_key_directory(old_key_file) == directory) return {};
  get_native_file_system().create_directories(directory);
  const DirectoryLock lock(directory);
  // A name determines the content, so replacing a file loses no key.
  for (const KeySeed& seed : seeds) {
    replace_text_file(get_retired_key_file(new_key_file, SigningKey(seed).get_public_key()), format_hex(seed) + '\n',
                      Durability::synced);
  }
  return {};
}

}  // namespace proofledger
