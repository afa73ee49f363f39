#include "chain/release_number.hpp"

#include "base/version.hpp"
#include "chain/membership_json.hpp"

namespace proofledger {

std::string format_release(ReleaseNumber release) {
  return fmt::format("{}.{}", release.major_version, release.minor_version);
}

Result<ReleaseNumber> parse_release(std::string_view text) {
  const size_t dot_offset = text.find('.');
  const auto parse_part = [](std::string_view part) { return static_cast<uint32_t>(parse_decimal(part).value_or(0)); };
  const ReleaseNumber release{parse_part(text.substr(0, dot_offset)), parse_part(text.substr(dot_offset + 1))};
  if (format_release(release) == text) return release;
  return make_error("release_invalid", "release is \"{:.40}\", expected MAJOR.MINOR, such as 0.4", text);
}

ReleaseNumber get_own_release() {
  return parse_release(get_version().substr(0, get_version().rfind('.'))).value();
}

Status JsonCodec<ReleaseNumber>::read(const boost::json::value& json, const std::string& path, ReleaseNumber& value) {
  const auto release = read_json<std::string>(json, path).and_then(parse_release);
  if (!release) return make_json_error(path, json, "a release such as \"0.4\"");
  value = *release;
  return {};
}

}  // namespace proofledger
