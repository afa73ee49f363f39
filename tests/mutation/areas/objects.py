from definitions import Mutation, Test, disable_check, disable_condition

DIRECTORY = "src/full_node/objects/"
BRANCH_SELECTION = "src/full_node/backup/branch_selection.cpp"
DOWNLOAD = "src/full_node/backup/download.cpp"


def select_test(name):
    return [Test("objects_tests", name)]


MUTATIONS = [
    Mutation("offload-without-read-back", DIRECTORY + "block_offloader.cpp", "if (!status) {", "if (false) {",
             select_test("OffloadingTest.AcknowledgedWriteIsNoCopy")),
    Mutation("offload-resumes-verification", DIRECTORY + "block_offloader.cpp", "std::exchange(verified_height_, 0)",
             "verified_height_", select_test("OffloadingTest.FailureRestartsTheVerification")),
    Mutation("stores-share-a-domain", DIRECTORY + "object_store.hpp", "return failure_domains.size();",
             "return stores.size();", select_test("OffloadingTest.StoresOfOneFailureDomainAreOneCopy")),
    Mutation("fetch-needs-one-copy", DIRECTORY + "offloading_block_store.cpp", ">= object_copy_count", ">= 1",
             select_test("OffloadingTest.FetchCountsIntactCopiesAndReportsTheOthers")),
    disable_check("head-precedes-run", DIRECTORY + "block_shipper.cpp", "upload_run(first_height, last_name)",
                  select_test("ShippingTest.FailureAtAnyWriteLeavesADownloadablePrefix")),
    Mutation("block-object-of-another-key", DIRECTORY + "object_layout.cpp", "(*ordered)->block->get_key() == key",
             "true", select_test("DownloadTest.DamagedBlockNeedsAnIntactCopy")),
    Mutation("run-of-another-name", DIRECTORY + "object_layout.cpp", "make_header_name(headers.back()) == name", "true",
             select_test("DownloadTest.RunOfAnotherHeaderIsRefused")),
    Mutation("fork-of-one-generation", DIRECTORY + "chain_heads.cpp", "head.generation >= branch_head.generation",
             "false", select_test("BranchTest.LaterTimestampsDoNotDecideWithinAGeneration")),
    Mutation("fork-of-a-continued-chain", DIRECTORY + "chain_heads.cpp",
             "branch_header->timestamp_ms <= *head_timestamp_ms", "false",
             select_test("BranchTest.LaterGenerationDoesNotHideAChainThatContinued")),
    disable_condition("head-of-a-lagging-store", BRANCH_SELECTION, "*relation == HeadRelation::descendant",
                      select_test("BranchTest.HeadOfALaggingStoreHidesNoLaterBlock")),
    disable_condition("unreadable-head-is-ignored", BRANCH_SELECTION, "!listing_status",
                      select_test("BranchTest.UnreadableHeadDoesNotSelectTheLostChain")),
    Mutation("downloaded-certificate", DOWNLOAD, "return epochs_.verify_certificate(*certificate);", "return {};",
             select_test("DownloadTest.CertificateWithoutAQuorumIsRefused")),
    disable_condition("snapshot-of-another-branch", DOWNLOAD, "make_header_name(*header) != name",
                      select_test("DownloadTest.TakesTheNewestIntactSnapshotOfItsBranch")),
    Mutation("unlisted-runs-are-ignored", BRANCH_SELECTION, "if (!*can_end) continue;",
             "if (!*can_end || true) continue;", select_test("ShippingTest.LostHeadHidesNoShippedBlock")),
    Mutation("later-branch-is-ignored", "src/full_node/backup/branch_coverage.cpp", "timestamp_ms < head_.timestamp_ms",
             "timestamp_ms < UINT64_MAX", select_test("LostHeadTest.LowerBranchNeedsAChoice")),
]
