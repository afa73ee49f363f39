"""A recovery keeps the final blocks of a node that the restored holders do not know as a member."""

from restore_case import RestoreTestCase


class RestoreAcrossHandoverTest(RestoreTestCase):
    def test_added_holder_supplies_its_handover_and_blocks(self):
        self.restore_all_but_added_node("producer")
        self.assertEqual(self.recover_cluster(survey_seconds=200)["epoch"], 1)
        self.assertEqual(self.assert_payment_applies(self.cluster, nonce=7)["height"], self.payment["height"])
        self.assert_audit_passes(self.cluster)

    def test_added_holder_without_its_handovers_stops_the_recovery(self):
        survivor = self.restore_all_but_added_node("producer")
        (self.get_data_directory(survivor) / "handovers").unlink()
        self.assert_error(self.recover_cluster(survey_seconds=2, expected_exit_code=1), "recovery_outdated",
                          self.cluster.get_node(survivor)["url"])

    def test_member_reports_headers_for_which_it_lacks_the_handover(self):
        survivor = self.restore_all_but_added_node("validator")
        self.get_data_directory("validator-0").mkdir()
        (self.get_data_directory(survivor) / "headers").rename(self.get_data_directory("validator-0") / "headers")
        (self.get_data_directory(survivor) / "handovers").unlink()
        refusal = self.recover_cluster(survey_seconds=10, status_urls=self.cluster.get_node("producer-0")["url"],
                                       expected_exit_code=1)
        self.assert_error(refusal, "recovery_outdated", "validator-0 has stored epoch 1")
