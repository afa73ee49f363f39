"""A restore that loses the opening of a wallet gives its address to nobody else."""

import shutil
import signal

from harness import run_command, send_http_request, wait_until
from restore_case import RestoreTestCase, read_finality, report_conflict


class GenerationTest(RestoreTestCase):
    def setUp(self):
        self.cluster = self.workspace.start_cluster(validators=4, provers=1, wallets=100, set=[
            "producer.snapshot_interval_transactions=1", "producer.snapshot_sync_transactions_min=1"])
        self.assert_payment_applies(self.cluster)
        self.back_up_holder("producer-0")

    def open_wallet(self, owner, **options):
        key_file = self.get_path(f"{owner}.key")
        run_command("key", "create", key_file)
        return self.cluster.run_command("wallet", "open", registrar=0, owner_key_file=key_file, **options)

    def restore_and_recover(self, **options):
        self.cluster.stop()
        self.restore_holders()
        return self.recover_cluster(**options)

    def assert_wallet_is_unpayable(self, wallet):
        payment = self.cluster.transfer(1, wallet["address"], "500.00", expected_exit_code=1)
        self.assertEqual(payment["outcome"], "unknown_recipient")
        url = self.cluster.get_node("producer-0")["url"]
        self.assertEqual(send_http_request(f"{url}/v1/accounts/{wallet['wallet']}")[0], 404)

    def resume_openings(self, last_wallet):
        """Asserts that payments run and openings do not, and then passes the id of `last_wallet`."""
        self.assert_payment_applies(self.cluster)
        refusal = self.open_wallet(f"refused-{last_wallet['wallet']}", expected_exit_code=1)
        self.assert_error(refusal, "account_limit_reached", "--highest-wallet-id")
        recovery = self.cluster.run_command("cluster", "recover", highest_wallet_id=last_wallet["wallet"])
        self.assertGreater(recovery["generation"]["lock_height"], 0)

    def test_lost_address_pays_nobody_after_a_restore_or_a_second_one(self):
        balances = self.cluster.export_balances()
        alice = self.open_wallet("alice")
        generation = self.restore_and_recover()["generation"]
        self.assertEqual(self.cluster.export_balances(), balances)
        self.assert_wallet_is_unpayable(alice)
        self.resume_openings(alice)
        bob = self.open_wallet("bob")
        self.assertEqual(int(bob["wallet"]), int(alice["wallet"]) + 1)
        self.assert_wallet_is_unpayable(alice)

        second_generation = self.restore_and_recover()["generation"]
        self.assertGreater(second_generation["number"], generation["number"])
        self.resume_openings(bob)
        carol = self.open_wallet("carol")
        for wallet in (alice, bob):
            self.assert_wallet_is_unpayable(wallet)
        self.assertEqual(self.cluster.transfer(1, carol["address"], "5.00")["outcome"], "applied")
        self.assert_audit_passes(self.cluster)

    def test_highest_wallet_id_covers_the_placeholders_of_a_lost_generation(self):
        self.restore_and_recover(placeholder_count=1000)
        alice = self.open_wallet("alice")
        self.restore_and_recover(placeholder_count=1000, highest_wallet_id=alice["wallet"])
        self.assertEqual(int(self.open_wallet("bob")["wallet"]), int(alice["wallet"]) + 1)
        self.assert_wallet_is_unpayable(alice)

    def restore_abandoned_fork(self, holder_names):
        """Returns Alice's lost wallet. The only stored blocks give its id to Bob, and then pay 3.00 to it."""
        bob = self.open_wallet("bob")
        self.fork_opening_height = int(bob["height"])
        self.fork_payment = self.cluster.transfer(1, bob["address"], "3.00", receipt=self.get_path("payment.json"))
        self.cluster.stop()
        fork_directory = (self.get_data_directory("producer-0") / "blocks").rename(self.get_path("fork"))
        # This stands for a leader change that abandons the block, so it skips no id.
        self.restore_and_recover(placeholder_count=0)
        alice = self.open_wallet("alice")
        self.assertEqual(alice["address"], bob["address"])
        self.cluster.stop()
        self.restore_holders()
        for name in holder_names:
            shutil.copytree(fork_directory, self.get_data_directory(name) / "blocks", dirs_exist_ok=True,
                            ignore=shutil.ignore_patterns("final-certificate"))
        return alice

    def test_payment_inside_an_abandoned_fork_credits_no_other_owner(self):
        alice = self.restore_abandoned_fork(node["name"] for node in self.cluster.list_nodes("producer"))
        self.assert_error(self.recover_cluster(survey_seconds=5, expected_exit_code=1), "recipient_uncertain")
        recovery = self.cluster.run_command("cluster", "recover", allow_payments=True,
                                            accept="witnesses_missing,recipient_uncertain")
        # An empty block between the two may be the first to certify Bob's wallet.
        self.assertIn(recovery["lock_height"], range(self.fork_opening_height, int(self.fork_payment["height"])))
        withdrawal = self.cluster.transfer(alice["wallet"], 1, "3.00", key_file=self.get_path("bob.key"),
                                           expected_exit_code=1)
        self.assertEqual(withdrawal["outcome"], "insufficient_funds")
        self.assert_audit_passes(self.cluster)

    def test_abandoned_opening_in_a_backup_takes_no_lost_address(self):
        alice = self.restore_abandoned_fork(["producer-0"])
        recovery = self.cluster.run_command("cluster", "recover", allow_payments=True,
                                            accept="witnesses_missing,recipient_uncertain")
        self.assertGreaterEqual(recovery["lock_height"], self.fork_opening_height)
        self.assertEqual(recovery["generation"]["first_retired_wallet_id"], int(alice["wallet"]))
        payment = self.cluster.transfer(1, alice["address"], "5.00", expected_exit_code=1)
        self.assertEqual(payment["outcome"], "unknown_recipient")
        self.assert_audit_passes(self.cluster)

    def test_receipt_keeps_a_payment_whose_recipient_has_no_stored_certificate(self):
        alice = self.restore_abandoned_fork(["producer-0"])
        self.recover_cluster(receipt=self.get_path("payment.json"))
        withdrawal = self.cluster.transfer(alice["wallet"], 1, "3.00", key_file=self.get_path("bob.key"))
        self.assertEqual(withdrawal["outcome"], "applied")
        # The receipt shows that Bob's opening is final too, so his wallet is not retired.
        self.assertEqual(self.cluster.transfer(1, alice["address"], "5.00")["outcome"], "applied")
        self.assert_audit_passes(self.cluster)

    def test_restore_retires_no_wallet_whose_opening_has_a_certificate(self):
        alice = self.open_wallet("alice")
        wait_until("producer-0 has the opening",
                   lambda: self.cluster.fetch_node_status("producer-0")["finalized_height"] >= int(alice["height"]))
        shutil.rmtree(self.get_path("backup"))
        self.back_up_holder("producer-0")
        self.restore_and_recover()
        self.assertEqual(self.cluster.transfer(1, alice["address"], "5.00")["outcome"], "applied")

    def test_backup_under_load_ends_at_a_certificate_and_retires_no_wallet(self):
        load = self.cluster.start_command("bench", rate=500, seconds=4)
        shutil.rmtree(self.get_path("backup"))
        wallets = [self.open_wallet("first")]
        backup = self.cluster.start_command("backup", node="producer-0", output=self.get_path("backup"))
        while backup.process.poll() is None:
            self.assertEqual(self.cluster.transfer(1, wallets[-1]["address"], "1.00")["outcome"], "applied")
            wallets.append(self.open_wallet(f"owner-{len(wallets)}"))
        final_height = backup.wait_for_json()["final_height"]
        load.wait_for_json()
        recovery = self.restore_and_recover()
        self.assertGreaterEqual(recovery["generation"]["lock_height"], final_height)
        self.assertEqual(recovery["lock_height"], recovery["generation"]["lock_height"])
        for wallet in wallets:
            if int(wallet["height"]) <= final_height:
                self.assertEqual(self.cluster.transfer(1, wallet["address"], "1.00")["outcome"], "applied")
        self.assert_audit_passes(self.cluster)

    def test_receipt_of_a_declared_loss_raises_no_alert(self):
        self.assert_payment_applies(self.cluster, receipt=self.get_path("lost.json"))
        self.restore_and_recover()
        report_conflict(self.cluster, "producer-0", read_finality(self.get_path("lost.json")))

        def pay_and_count_conflicts():
            self.assert_payment_applies(self.cluster)
            return self.cluster.fetch_node_status("producer-0")["declared_conflicts_total"]

        wait_until("producer-0 has compared the receipt", pay_and_count_conflicts)
        self.assertEqual(self.cluster.fetch_node_status("producer-0")["conflict_height"], 0)

    def test_generation_survives_restarts_and_reaches_an_erased_holder(self):
        number = self.restore_and_recover(placeholder_count=1000)["generation"]["number"]
        wallet = self.open_wallet("alice")
        self.assertEqual(int(wallet["wallet"]), 1100)

        def pay_and_check_snapshot():
            self.assert_payment_applies(self.cluster)
            paths = (self.get_data_directory("producer-0") / "snapshots").glob("*.snapshot")
            return any(int(path.stem) >= int(wallet["height"]) for path in paths)

        wait_until("a snapshot has the placeholders", pay_and_check_snapshot)
        self.cluster.stop()
        self.get_data_directory("producer-1").rename(self.get_path("erased"))
        self.cluster.start()
        for name in ("producer-0", "producer-1"):
            self.cluster.wait_until_ready(name)
            status = self.cluster.fetch_node_status(name)
            self.assertEqual((status["generation"], status["generation_pending"]), (number, 0))
        self.assertEqual(int(self.open_wallet("bob")["wallet"]), 1101)

    def test_bench_signs_again_in_a_new_generation(self):
        def get_transfer_count():
            return self.cluster.fetch_node_status("producer-0")["finalized_transfers_total"]

        initial_count = get_transfer_count()
        load = self.cluster.start_command("bench", rate=50, seconds=10)
        wait_until("the load has begun", lambda: get_transfer_count() > initial_count)
        load.process.send_signal(signal.SIGSTOP)
        try:
            self.cluster.run_command("cluster", "recover", allow_payments=True, declare_loss=True, placeholder_count=10)
        finally:
            load.process.send_signal(signal.SIGCONT)
        report = load.wait_for_result()
        self.assertEqual(report["unresolved"], 0, report["refusals"])
