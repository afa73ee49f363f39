from definitions import Mutation, Test, disable_condition, make_scenario

MUTATIONS = [
    Mutation("block-fsync", "src/full_node/history/block_segment.cpp", "block_log_.sync();", "",
             [make_scenario("LoadTest.SingleTransferGetsReceipt")]),
    disable_condition("missing-cosigner", "src/full_node/history/block_summary.hpp", "account_id >= account_count",
                      [Test("ingress_tests", "HistoryQueryTest.CosignersThatExistSeeTheFailureOfAnotherCosigner")]),
    Mutation("index-gap-intact-range", "src/full_node/history/block_summary.cpp", "block.height - 1});",
             "block.height});", [Test("history_tests", "OutcomeIndexGapTest.FindsEachSkippedRange")]),
    Mutation("dates-unknown-rules-version", "src/full_node/history/timestamp_index.cpp",
             "if (!is_rules_version_known(height)) {", "if (false) {",
             [Test("history_tests", "TimestampIndexTest.RefusesDatesWithoutAKnownRulesVersion")]),
    Mutation("dates-stored-rules-version", "src/full_node/history/timestamp_index.cpp",
             "if (heights == stored_rules_heights_) return;", "if (true) return;",
             [make_scenario("PrunedTimesTest.ArchiveWithLostBlocksDatesWithoutOtherHolders")]),
    Mutation("backfill-snapshot-is-removed", "src/full_node/history/snapshot.cpp",
             "if (indexed_height && index <=", "if (false && index <=",
             [Test("history_tests", "SnapshotTest.PruningKeepsTheSnapshotsOfABackfill")]),
    Mutation("corrupt-copy-counts-as-stored", "src/full_node/history/block_store.cpp", "corrupt_keys_.insert(key);", "",
             [Test("history_tests", "UnreadablePageTest.CorruptReadOfARepairCopyIsFatal")]),
    Mutation("unreadable-copy-counts-as-stored", "src/full_node/history/block_store.cpp",
             "verify_appended_blocks(segment_blocks);", "if (false) verify_appended_blocks(segment_blocks);",
             [Test("history_tests", "UnreadablePageTest.UnreadableAppendAfterAFailedReadIsFatal")]),
]
