#include "governance/genesis_publication.hpp"

#include "files/text_file.hpp"

namespace proofledger {

namespace fs = std::filesystem;

fs::path get_private_genesis_directory(const fs::path& public_directory) {
  return fs::absolute(public_directory / genesis_file_name).lexically_normal().parent_path() += "-private";
}

Result<std::shared_ptr<const ChainContext>> publish_genesis(const GenesisParts& parts,
                                                            const fs::path& public_directory) {
  const fs::path public_file = public_directory / genesis_file_name;
  if (fs::exists(public_file))
    return make_error("file_exists", "{} exists, and is never replaced", public_file.string());
  auto chain = assemble_genesis(parts, get_private_genesis_directory(public_directory));
  if (chain) publish_text_file(public_file, format_genesis_json((*chain)->genesis));
  return chain;
}

}  // namespace proofledger
