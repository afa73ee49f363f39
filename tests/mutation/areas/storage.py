from definitions import Mutation, Test, disable_condition

MUTATIONS = [
    disable_condition("absent_mirror_is_read", "src/light_node/storage/mirrored_file_system.cpp",
                      "base_->read_at(mirror_offset_ + offset, output) != output.size()",
                      [Test("consensus_tests", "FallbackStartIdTest.FileWithoutAMirrorLoadsOnlyIfItIsReadable")]),
    Mutation("certificate_copy", "src/light_node/storage/header_store.cpp",
             "initial_finality_.merge_copy(finality_copy_->get_value());", "",
             [Test("storage_tests", "FinalityCopyTest.OutlivesTheHeaderStore")]),
    Mutation("certificate_copy_sync", "src/light_node/storage/header_store.cpp",
             "if (finality_copy_) operations.emplace_back(", "if (false) operations.emplace_back(",
             [Test("storage_tests", "FinalityCopyTest.OutlivesTheHeaderStore")]),
    Mutation("header-rewritten-without-redo-file", "src/light_node/storage/header_store.cpp",
             "write_pending_records(file_system_, path_, chain_id_, records);", "",
             [Test("storage_tests", "HeaderStoreTest.CrashWhileCertificatesAreAddedKeepsEveryHeader")]),
    Mutation("headers-read-from-cache", "src/light_node/storage/header_segment.cpp",
             "headers_.evict_from_cache(0);\n  certificates_.evict_from_cache(0);", "",
             [Test("storage_tests", "HeaderStoreTest.HeightAfterAFailedSyncSurvivesAPowerLoss")]),
    Mutation("handovers-read-from-cache", "src/light_node/membership/handover_store.cpp",
             "log_->evict_from_cache(0);", "",
             [Test("membership_tests", "HandoverStoreTest.EpochAfterAFailedSyncSurvivesAPowerLoss")]),
]
