#include "cli/payout_input_options.hpp"

#include "csv/file_kind.hpp"

namespace proofledger {

Result<PayoutProfile> ProfileOptions::load_profile(const std::vector<std::filesystem::path>& input_files) const {
  const auto check_option = [&](std::string_view name, const std::string& value, std::string_view format_names,
                                std::initializer_list<FileKind> kinds) -> Status {
    const auto may_apply = [&](const std::filesystem::path& path) {
      // The reader reports a missing or unsupported file.
      std::error_code ignored_error;
      const FileKind kind = detect_file_kind(path);
      return !std::filesystem::exists(path, ignored_error) || kind == FileKind::compound_document ||
             std::ranges::count(kinds, kind) != 0;
    };
    if (value.empty() || input_files.empty() || std::ranges::any_of(input_files, may_apply)) return {};
    return make_error(usage_error_code, "{} applies only to {}, but {} has another format", name, format_names,
                      input_files.front().string());
  };
  PROOFLEDGER_RETURN_IF_ERROR(check_option("--sheet", profile.sheet_name, "xlsx", {FileKind::zip_archive}));
  PROOFLEDGER_RETURN_IF_ERROR(check_option("--encoding", profile.encoding, "CSV", {FileKind::text}));
  PROOFLEDGER_RETURN_IF_ERROR(check_option("--decimal-separator", profile.decimal_separator, "CSV and xlsx",
                                           {FileKind::text, FileKind::zip_archive}));
  PROOFLEDGER_RETURN_IF_ERROR(check_option("--ignore-text", fmt::to_string(fmt::join(profile.ignored_texts, "")),
                                           "CSV and xlsx", {FileKind::text, FileKind::zip_archive}));
  return profile_file.empty() ? profile : load_payout_profile(profile_file, profile);
}

void add_column_options(CLI::App& command, ProfileOptions& options, const std::string& roles) {
  command.add_option("--column", options.profile.column_assignments, "The header name of the " + roles)
      ->allow_extra_args(false)
      ->type_name("ROLE=NAME");
  command
      .add_option("--encoding", options.profile.encoding, "Such as windows-1252, if the file is not UTF-8 or UTF-16")
      ->type_name("NAME");
  command.add_option("--sheet", options.profile.sheet_name, "The workbook's sheet, if several have the header")
      ->type_name("NAME");
  command.add_option("--profile", options.profile_file, "TOML with the options that describe a source's files")
      ->type_name("FILE");
}

void add_row_id_options(CLI::App& command, PayoutProfile& profile) {
  command.add_option("--ignore-column", profile.ignored_columns, "This column does not affect any row")
      ->allow_extra_args(false)
      ->type_name("NAME|''");
  command.add_option("--id", profile.id_template, "Builds each id from columns, as in 'salary-{Period}/{Employee}'")
      ->type_name("TEMPLATE");
}

void add_format_options(CLI::App& command, PayoutProfile& profile) {
  add_row_id_options(command, profile);
  command.add_flag("--plain-ids", profile.allows_plain_ids, "Accept recipients without a checksum");
  command.add_option("--decimal-separator", profile.decimal_separator, "Needed only if both match --total")
      ->check(CLI::IsMember({"point", "comma"}));
}

}  // namespace proofledger
