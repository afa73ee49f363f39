"""Reserved funds are captured, voided or expired exactly once, also while nodes fail."""

import shutil
from concurrent.futures import ThreadPoolExecutor

from api_client import call_operation
from deal_case import DealCase
from harness import SMALL_CLUSTER, wait_until
from test_id_store import force_snapshot_download


class ReservationCase(DealCase):
    def reserve(self, payer, key, amount="100", valid_for=3600, **options):
        return self.run_command("reservation", "create", "--from", payer, to=payer + 1, amount=amount,
                                valid_for=valid_for, idempotency_key=key, **options)

    def make_command(self, name, payer, key):
        return "reservation", name, "--from", payer, "--reservation", key

    def get_state(self, payer, key):
        return self.run_command(*self.make_command("status", payer, key))["state"]

    def get_balances(self, wallet):
        output = self.run_command("wallet", "balance", wallet=wallet)
        return output["final_balance"], output["available_balance"]


class ReservationTest(ReservationCase):
    shared_cluster_options = SMALL_CLUSTER

    def test_partial_capture_applies_once(self):
        created = self.reserve(10, "payout-1", "999999")
        self.assertEqual(created["outcome"], "applied")
        self.assertEqual(self.reserve(10, "payout-1", "999999"), created)
        self.assertEqual(self.get_balances(10), ("1000000.00", "1.00"))
        self.assert_refused("insufficient_funds", "transfer", "--from", 10, to=11, amount="1.01")
        account = call_operation(self.cluster.get_node("producer-0")["url"], "getAccount", id=10)[1]
        self.assertEqual(account["pending"]["reservations"]["amount"], "99999900")

        capture = self.make_command("capture", 10, "payout-1")
        self.assert_refused("amount_invalid", *capture, amount="1000000")
        captured = self.run_command(*capture, amount="60")
        self.assertEqual(captured["outcome"], "applied")
        self.assertEqual(self.run_command(*capture, amount="60"), captured)
        self.assert_refused("idempotency_conflict", *capture)
        self.assert_refused("reservation_captured", *capture, idempotency_key="another")
        self.assert_refused("reservation_captured", *self.make_command("void", 10, "payout-1"))
        self.assertEqual(self.get_balances(10), ("999940.00", "999940.00"))
        self.assertEqual(self.get_balance(11), "1000060.00")
        status = self.run_command(*self.make_command("status", 10, "payout-1"))
        self.assertEqual((status["state"], status["captured_amount"]), ("captured", "60.00"))

    def test_capture_has_fee_and_exchange_legs(self):
        key_file, provider, beneficiary = self.open_wallets("PHP:2", "9000")
        self.reserve(20, "payout-1")
        legs = self.write_legs([[20, 22, "2"], [provider, beneficiary, "5488"]])
        path, review = self.create_draft(*self.make_command("capture", 20, "payout-1"), amount="98", legs=legs)
        self.assertEqual(review["postings"][0], "98.00 USD from wallet 20 to wallet 21")
        self.sign_draft(path, [provider], key_file=key_file, idempotency_key=review["idempotency_key"])
        self.sign_draft(path, [20], idempotency_key=review["idempotency_key"])
        self.assertEqual(self.run_command("transaction", "submit", path)["outcome"], "applied")
        self.assertEqual([self.get_balance(wallet) for wallet in (20, 21, 22, beneficiary)],
                         ["999900.00", "1000098.00", "1000002.00", "5488.00"])

    def test_freeze_fails_the_capture_but_not_the_void(self):
        self.reserve(30, "payout-1")
        self.run_command("wallet", "freeze", wallet=30)
        self.assert_refused("sender_frozen", *self.make_command("capture", 30, "payout-1"))
        void = self.make_command("void", 30, "payout-1")
        self.assertEqual(self.run_command(*void), self.run_command(*void))
        self.run_command("wallet", "unfreeze", wallet=30)
        self.assert_refused("reservation_voided", *self.make_command("capture", 30, "payout-1"), retry_failed=True)
        self.assertEqual(self.get_balances(30), ("1000000.00", "1000000.00"))

    def test_resolver_with_a_scoped_token_uses_the_receipt(self):
        receipt = self.create_path("json")
        self.reserve(40, "payout-1", resolver=41, receipt=receipt)
        output = self.run_command("reservation", "capture", "--from", 40, reservation_receipt=receipt,
                                  token_file=self.issue_token(41))
        self.assertEqual((output["sender"], output["outcome"]), (41, "applied"))
        self.assertEqual(self.get_state(40, "payout-1"), "captured")

    def test_expiry_needs_no_client_and_is_on_complete_statements(self):
        proofs = {wallet: self.create_path("json") for wallet in (50, 51, 52)}
        for wallet, path in proofs.items():
            self.run_command("wallet", "enable-entry-count", wallet=wallet)
            self.run_command("wallet", "statement", wallet=wallet, save_proof=path)
        self.reserve(50, "payout-1", valid_for=1, resolver=52, reference="INV-7")
        wait_until("the funds have returned", lambda: self.get_balances(50)[1] == "1000000.00")
        self.assertEqual(self.get_state(50, "payout-1"), "expired")
        for wallet, path in proofs.items():
            statement = self.run_command("wallet", "statement", wallet=wallet, after_proof=path)
            self.assertTrue(statement["is_completeness_proven"])
            self.assertEqual([(entry["kind"], entry["amount"], entry["reference"]) for entry in statement["entries"]],
                             [("reserve", "100.00", "INV-7"), ("expire_reservation", "100.00", "INV-7")])
        self.assert_refused("reservation_expired", *self.make_command("capture", 50, "payout-1"))
        self.assertEqual(self.run_command(*self.make_command("expire", 50, "payout-1"))["outcome"], "applied")

    def test_bad_input_has_no_effect(self):
        self.assert_refused("unknown_reservation", *self.make_command("void", 60, "absent"))
        self.cluster.transfer(60, 61, "1", idempotency_key="transfer")
        self.assert_refused("unknown_reservation", *self.make_command("capture", 60, "transfer"))
        self.assert_refused("usage_invalid", "reservation", "void", "--from", 60)
        self.assert_error(self.reserve(60, "payout-1", resolver=5000, expected_exit_code=1), "unknown_account")
        self.reserve(60, "payout-2")
        self.assert_error(self.reserve(60, "payout-2", valid_for=5, expected_exit_code=1), "idempotency_conflict")
        self.assert_refused("not_authorized", *self.make_command("expire", 60, "payout-2"))
        self.assertEqual(self.get_balances(60), ("999999.00", "999899.00"))


class ReservationFaultTest(ReservationCase):
    def run_until_final(self, *arguments):
        def try_once():
            return self.try_command(*arguments, timeout=5).get("outcome")

        return wait_until(f"{arguments} has an outcome", try_once)

    def test_downloaded_snapshot_has_the_open_reservations(self):
        self.cluster = cluster = self.workspace.start_cluster(
            **SMALL_CLUSTER, set=["producer.snapshot_interval_transactions=1",
                                  "producer.snapshot_sync_transactions_min=1"])
        # The corrupted block must precede those of the reservations.
        self.reserve(20, "first")
        self.reserve(10, "voided", "5")
        height = self.reserve(10, "captured", "7")["height"]
        holders = cluster.list_nodes("producer")
        wait_until("every holder has a snapshot with both reservations", lambda: all(
            cluster.fetch_node_status(node["name"])["snapshot_height"] >= height for node in holders))
        name, url = holders[-1]["name"], holders[-1]["url"]
        force_snapshot_download(cluster, name)

        def fetch_account():
            return wait_until(f"{name} returns the account",
                              lambda: call_operation(url, "getAccount", id=10)[1].get("pending"))

        self.assertEqual(fetch_account()["reservations"]["amount"], "1200")
        self.assertEqual(self.run_until_final(*self.make_command("void", 10, "voided")), "applied")
        self.assertEqual(self.run_until_final(*self.make_command("capture", 10, "captured")), "applied")
        wait_until(f"{name} has executed both", lambda: fetch_account()["balance"] == "99999300")
        self.assertEqual(self.get_balances(10), ("999993.00", "999993.00"))

    def test_each_reservation_is_resolved_once_despite_crashes_and_an_erased_disk(self):
        self.cluster = cluster = self.workspace.start_cluster(
            **SMALL_CLUSTER, set=["producer.snapshot_interval_transactions=10",
                                  "producer.snapshot_sync_transactions_min=5"])
        keys = [f"payout-{index}" for index in range(12)]
        with ThreadPoolExecutor(max_workers=24) as pool:
            list(pool.map(lambda key: self.reserve(10, key), keys))
            self.reserve(10, "kept", "7")
            self.reserve(10, "short", "5", valid_for=3)
            leader = cluster.wait_for_leader()
            races = [[pool.submit(self.run_until_final, *self.make_command(name, 10, key))
                      for name in ("capture", "void")] for key in keys]
            cluster.kill_node(leader)
            outcomes = [tuple(future.result() for future in race) for race in races]
        states = {("applied", "reservation_captured"): "captured", ("reservation_voided", "applied"): "voided"}
        self.assertEqual([self.get_state(10, key) for key in keys], [states[outcome] for outcome in outcomes])
        wait_until("a new leader has expired the reservation", lambda: self.get_state(10, "short") == "expired")

        shutil.rmtree(cluster.get_node(leader)["data_directory"])
        cluster.restart_node(leader)
        cluster.wait_until_ready(leader)
        # A replay can finish before the download. The holder then writes its own snapshot, after it is ready.
        wait_until("the erased holder has a snapshot", lambda: cluster.fetch_node_status(leader)["snapshot_height"] > 0)
        self.reserve(10, "across the restart", "3", valid_for=2)
        for node in cluster.list_nodes("producer"):
            cluster.kill_node(node["name"])
        cluster.start()
        wait_until("the restarted cluster expires it", lambda: self.get_state(10, "across the restart") == "expired")

        balance = 1_000_000 - 100 * sum(outcome[0] == "applied" for outcome in outcomes)
        self.assertEqual(self.get_balances(10), (f"{balance}.00", f"{balance - 7}.00"))
        self.assertEqual(self.run_until_final(*self.make_command("capture", 10, "kept")), "applied")
        self.assertEqual(self.get_balance(11), f"{2_000_007 - balance}.00")
        self.assert_audit_passes(cluster)
