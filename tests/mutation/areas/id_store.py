from definitions import Mutation, Test, disable_condition, make_scenario

DIRECTORY = "src/state_machine/ids/"
PAGE_FILE = DIRECTORY + "id_page_file.cpp"
PARTIAL_TRIE = DIRECTORY + "partial_id_trie.cpp"
SNAPSHOT_IDS = "src/full_node/history/snapshot_ids.cpp"


def select_test(name):
    return [Test("ids_tests", name)]


def select_snapshot_test(name):
    return [Test("history_tests", "SnapshotIdsTest." + name)]


MALFORMED_NODES = select_test("PartialIdTrieTest.DecodingRejectsMalformedNodes")
VIEW_MODEL = select_test("IdViewTest.MatchesModelAcrossRollbacks")
QUARANTINE = select_snapshot_test("QuarantinedSnapshotKeepsItsPagesUntilItsHeightIsVerified")

MUTATIONS = [
    Mutation("id-branch-prefix", DIRECTORY + "id_hash_batch.cpp", "Preimage{left_hash, right_hash, prefix}",
             "Preimage{left_hash, right_hash, {{}, prefix.length}}",
             select_test("PartialIdTrieTest.AbsenceAtABranchDependsOnItsPrefix")),
    Mutation("id-cached-hash-after-change", PARTIAL_TRIE, "node->cached_hash.reset();", "std::ignore = node;",
             select_test("PartialIdTrieTest.CachedRootFollowsEachChange")),
    disable_condition("id-leaf-position", PARTIAL_TRIE, "!compute_common_prefix(node.entries).starts_with(position)",
                      MALFORMED_NODES),
    disable_condition("id-branch-position", PARTIAL_TRIE, "!node.prefix.starts_with(position)", MALFORMED_NODES),
    Mutation("id-undo-of-hashed-change", DIRECTORY + "id_view.cpp", "newest_roots_[trie.account_id] = trie.old_root;",
             "newest_roots_.erase(trie.account_id);", VIEW_MODEL),
    Mutation("id-overlay-awaits-store", DIRECTORY + "id_view.cpp", "height <= settled_height",
             "height <= (settled_height | UINT64_MAX)", VIEW_MODEL),
    Mutation("id-read-set-retains-changes", DIRECTORY + "id_store.cpp", "retained_heights_.empty() ?", "true ?",
             select_test("IdFlushTest.ReadSetNeedsNoPageAndMissesNoLaterChange")),
    Mutation("id-repair-adjusts-copies", "src/full_node/recovery/id_repair.cpp", "        adjust_copies();\n", "",
             [make_scenario("DamagedSnapshotsTest.PagesOfSnapshotsWithDifferentIdsAreCombined")]),
    disable_condition("id-page-checksum", PAGE_FILE, "checksum != compute_checksum(number_, offset, entries)",
                      select_test("IdFlushTest.CorruptPageIsNeverUnused")),
    Mutation("id-page-sync", PAGE_FILE, "  file_->sync();\n", "",
             select_snapshot_test("PowerLossAtAnyWriteKeepsEveryListedSnapshotIntact")),
    Mutation("id-page-name-sync", PAGE_FILE, "file_system_.sync_directory(directory_);", "",
             select_snapshot_test("PowerLossAtAnyWriteKeepsEveryListedSnapshotIntact")),
    Mutation("id-removed-page-file", DIRECTORY + "id_flush_plan.cpp", "use->file->is_at_path()", "true",
             select_test("IdFlushTest.PagesOfRemovedFileAreWrittenAgain")),
    Mutation("id-buffer-after-flush", DIRECTORY + "id_node.cpp", "auto base = IdBucketBase::create(page, buffer);",
             "auto base = IdBucketBase::create(page, {});",
             select_test("IdFlushTest.BlocksThatChangeWrittenBucketsKeepTheirStates")),
    Mutation("id-bucket-hash", SNAPSHOT_IDS, "(*nodes)[index] == bucket.page.value().bucket", "true",
             select_snapshot_test("PageWithValidChecksumMustMatchItsBucket")),
    Mutation("id-pages-of-unreadable-snapshot", "src/full_node/history/snapshot.cpp",
             "used_files && std::ranges::count(*used_files, number) == 0",
             "!used_files || std::ranges::count(*used_files, number) == 0",
             select_snapshot_test("PagesStayWhileASnapshotCannotBeRead")),
    Mutation("corrupt-snapshot-is-removed", "src/full_node/producer/state_loader.cpp",
             "quarantine_snapshot(runtime.file_system, path)", "runtime.file_system.remove_file(path)",
             [make_scenario("LostPageTest.SnapshotsAndPagesStayUntilTheyAreReplaced")]),
    Mutation("pages-of-quarantined-snapshot", "src/full_node/history/snapshot.cpp",
             "list_quarantined_snapshots(file_system, directory)",
             "list_quarantined_snapshots(file_system, directory, 0)", QUARANTINE),
    Mutation("quarantine-ends-below-its-height", "src/full_node/history/snapshot_quarantine.cpp",
             "height <= height_max", "height - 1 <= height_max", QUARANTINE),
    Mutation("id-failed-state-is-replaced", "src/full_node/recovery/snapshot_sync.cpp",
             "if (has_failed_state) return", "if (false) return",
             [make_scenario("ScrubbedIdsTest.IdleHolderFindsCorruptPages")]),
    Mutation("id-prefetch-before-execution", "src/full_node/producer/replica.cpp",
             "!pipeline_.prefetch_ids(", "false && !pipeline_.prefetch_ids(",
             [make_scenario("PagedIdsTest.BlockWithACorruptPageIsNotExecuted")]),
]
