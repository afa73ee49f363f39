#pragma once

#include <fstream>

#include "fuzz/targets.hpp"
#include "support/temporary_directory.hpp"

namespace proofledger {

inline Bytes copy_bytes(std::string_view text) {
  return {text.begin(), text.end()};
}

template <typename Parser>
FuzzTarget make_parser_target(std::string name, std::string_view seed, Parser parse) {
  return {std::move(name), [seed = copy_bytes(seed)] { return std::vector<Bytes>{seed}; },
          [parse](ByteSpan input) { return parse(as_string_view(input)).has_value(); }};
}

/// For a parser that takes a path.
template <typename Parser>
FuzzTarget make_file_parser_target(std::string name, std::string_view seed, Parser parse) {
  return make_parser_target(std::move(name), seed, [parse](std::string_view text) {
    namespace fs = std::filesystem;
    static const TemporaryDirectory directory;
    const fs::path path = directory.get_path() / "input";
    fs::remove(path);
    std::ofstream(path) << text;
    fs::permissions(path, fs::perms::owner_read | fs::perms::owner_write);
    return parse(path);
  });
}

}  // namespace proofledger
