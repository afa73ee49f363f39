"""Key recovery, signers, hot keys and the approval of payout files, through the commands."""

import csv
import io
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from unittest import mock

from api_client import call_operation
from deal_case import DealCase
from harness import BIN_DIRECTORY, SMALL_CLUSTER, run_command, wait_until, write_csv
from restore_case import RestoreTestCase

# No period boundary falls into a test, except once in 366 days.
LONG_PERIOD_SECONDS = 366 * 86400


class ControlCase(DealCase):
    def create_key(self):
        """Returns the key file and the public key."""
        path = self.create_path("key")
        return path, run_command("key", "create", path)["public_key"]

    def make_recovery_step(self, name, wallet, public_key):
        """The next wallet is the recovery wallet."""
        return ("wallet", "recovery", name, "--wallet", wallet, "--recovery-wallet", wallet + 1,
                "--public-key", public_key)

    def set_recovery(self, wallet, delay):
        self.run_command("wallet", "recovery", "set", wallet=wallet, recovery_wallet=wallet + 1, recovery_delay=delay)

    def show_recovery(self, wallet):
        return self.run_command("wallet", "recovery", "show", wallet=wallet)

    def complete_recovery(self, wallet, public_key):
        command = self.make_recovery_step("complete", wallet, public_key)
        wait_until("the recovery completes", lambda: self.try_command(*command).get("outcome") == "applied")

    def set_signers(self, wallet):
        """Returns the key files of three signers, of whom two are needed, and of a hot key with a limit of 100."""
        *signers, (hot_file, hot_key) = [self.create_key() for _ in range(4)]
        options = [argument for _, public_key in signers for argument in ("--signer", public_key)]
        self.run_command("wallet", "signers", "set", *options, wallet=wallet, threshold=2, hot_key=hot_key, limit="100",
                         period=LONG_PERIOD_SECONDS)
        return *[path for path, _ in signers], hot_file

    def make_transfer(self, wallet, amount):
        return "transfer", "--from", wallet, "--to", wallet + 1, "--amount", amount

    def approve_and_submit(self, command, wallet, first_key, last_key, **options):
        path, _ = self.create_draft(*command)
        self.run_command("transaction", "approve", path, wallet=wallet, key_file=first_key, **options)
        self.sign_draft(path, [wallet], key_file=last_key, **options)
        return self.try_command("transaction", "submit", path)


class KeyRecoveryTest(ControlCase):
    shared_cluster_options = SMALL_CLUSTER

    def test_wallet_that_was_opened_with_a_recovery_wallet_gets_a_new_key(self):
        (old_file, old_key), (new_file, new_key) = self.create_key(), self.create_key()
        wallet = self.run_command("wallet", "open", registrar=0, public_key=old_key, recovery_wallet=10,
                                  recovery_delay=1)["wallet"]
        self.cluster.transfer(10, wallet, "50")
        step = {"wallet": wallet, "recovery_wallet": 10, "public_key": new_key}
        self.assert_refused("recovery_not_requested", "wallet", "recovery", "complete", **step)
        self.assert_refused("not_recovery_account", "wallet", "recovery", "request", **{**step, "recovery_wallet": 11})
        self.run_command("wallet", "recovery", "request", **step)
        wait_until("the recovery completes", lambda: self.try_command("wallet", "recovery", "complete", **step)["ok"])
        payment = "transfer", "--from", wallet, "--to", 10, "--amount", "20"
        self.assert_refused("wrong_key", *payment, key_file=old_file)
        self.assertEqual(self.run_command(*payment, key_file=new_file)["outcome"], "applied")
        self.assertEqual(self.show_recovery(wallet)["state"], "enabled")

    def test_wallets_of_a_file_are_opened_with_a_recovery_wallet(self):
        path = write_csv(self.create_path("csv"), ("id", "public_key"), [("customer-1", self.create_key()[1])])
        results = self.create_path("csv")
        self.run_command("wallet", "open-file", path, registrar=0, results=results, recovery_wallet=7,
                         recovery_delay=60)
        [row] = csv.DictReader(io.StringIO(results.read_text(encoding="utf-8-sig")))
        self.assertEqual(self.show_recovery(row["address"])["recovery_wallet"], 7)

    def test_owner_sees_the_request_and_cancels_it(self):
        _, new_key = self.create_key()
        self.assertEqual(self.show_recovery(20)["state"], "disabled")
        self.set_recovery(20, 3600)
        self.run_command(*self.make_recovery_step("request", 20, new_key))
        self.assertEqual(self.run_command("wallet", "balance", wallet=20)["recovery_request"]["public_key"], new_key)
        account = call_operation(self.cluster.get_node("producer-0")["url"], "getAccount", id=20)[1]
        self.assertEqual(account["final"]["controls"]["recovery"]["policy"],
                         {"recovery_account": 21, "delay_ms": "3600000", "delay_block_count": 720})
        path = self.create_path("csv")
        self.run_command("wallet", "statement", wallet=20, csv=path)
        rows = csv.DictReader(io.StringIO(path.read_text(encoding="utf-8-sig")))
        self.assertEqual([(row["kind"], row["counterparty"]) for row in rows if "recovery" in row["kind"]],
                         [("set_recovery", "21"), ("request_recovery", "21")])

        self.assert_refused("recovery_delay_pending", *self.make_recovery_step("complete", 20, new_key))
        self.run_command("wallet", "recovery", "cancel", wallet=20)
        self.assert_refused("recovery_not_requested", *self.make_recovery_step("complete", 20, new_key))
        self.run_command("wallet", "recovery", "remove", wallet=20)
        self.assert_refused("not_recovery_account", *self.make_recovery_step("request", 20, new_key))

    def test_bad_options_are_refused(self):
        setting = "wallet", "recovery", "set", "--wallet", 30
        self.assert_refused("usage_invalid", *setting, recovery_wallet=30, recovery_delay=5)
        self.assert_refused("usage_invalid", *setting, recovery_wallet=31)
        self.assert_refused("unknown_account", *setting, recovery_wallet=5000, recovery_delay=5)
        self.assert_refused("usage_invalid", *self.make_recovery_step("request", 30, "00" * 32))


class RecoveryDueTimeTest(ControlCase):
    def test_pause_before_the_request_does_not_backdate_the_due_time(self):
        # The restart ends the clock offset, which pauses the chain for a day.
        with mock.patch.dict(os.environ, LD_PRELOAD=str(BIN_DIRECTORY.parent / "tests/faults/libsystem_faults.so"),
                             PROOFLEDGER_CLOCK_OFFSET_SECONDS="-86400"):
            cluster = self.cluster = self.workspace.start_cluster(validators=4, provers=1, replicas=1,
                                                                  set="replica.snapshot_interval_transactions=1")
            cluster.stop()
        cluster.start()
        delay_seconds = 3600
        self.set_recovery(20, delay_seconds)
        height = self.run_command(*self.make_recovery_step("request", 20, self.create_key()[1]))["height"]
        token_file = self.get_path("owner.token")
        self.run_command("token", "issue", accounts=20, output=token_file)
        show_command = "wallet", "recovery", "show", "--wallet", 20, "--token-file", token_file
        shown = wait_until("the token is valid", lambda: self.try_command(*show_command).get("recovery_request"))
        request_time_ms = cluster.fetch_json("producer-0", f"/v1/blocks/{height}")["timestamp_ms"]
        self.assertEqual(datetime.fromisoformat(shown["due_time"]).timestamp(), request_time_ms // 1000 + delay_seconds)

        wait_until("the replica has the request",
                   lambda: cluster.fetch_node_status("replica-0")["finalized_height"] >= int(height))
        self.assertGreater(cluster.fetch_node_status("replica-0").get("recovery_time_offset_ms", 0), 86_000_000)

        # Without the holders, the restarted replica finalizes no block after its snapshot.
        wait_until("the replica has a snapshot",
                   lambda: cluster.fetch_node_status("replica-0")["snapshot_height"] >= int(height))
        cluster.stop()
        cluster.restart_node("replica-0")
        self.assertGreater(cluster.fetch_node_status("replica-0").get("recovery_time_offset_ms", 0), 86_000_000)


class SignerTest(ControlCase):
    shared_cluster_options = SMALL_CLUSTER

    def make_payout(self, wallet, amounts, first_recipient=90):
        """Returns the file and its options."""
        rows = [(f"salary-{index}", first_recipient + index, amount) for index, amount in enumerate(amounts)]
        return (write_csv(self.create_path("csv"), ("id", "recipient", "amount"), rows), "--from", wallet,
                "--plain-ids", "--currency", "USD", "--count", len(rows), "--total", sum(amounts))

    def approve_payout(self, payout, key_file, *arguments):
        path = self.create_path("approval")
        self.run_command("payout", "approve", *payout, *arguments, key_file=key_file, output=path)
        return "--approval", path

    def test_two_signers_approve_a_payout_file(self):
        alice, bob, carol, hot_key = self.set_signers(10)
        payout = self.make_payout(10, [500, 600, 700])
        results = "--results", self.create_path("csv")
        self.assert_refused("wrong_key", "payout", *payout, *results)
        self.assert_refused("hot_key_limit_reached", "payout", *payout, *results, key_file=hot_key)
        self.assert_refused("wrong_key", "payout", "approve", *payout, key_file=hot_key,
                            output=self.create_path("approval"))
        approval = self.approve_payout(payout, alice)
        for key_file in (alice, hot_key):
            self.assert_refused("signature_missing", "payout", *payout, *results, *approval, key_file=key_file)
        swapped = self.make_payout(10, [600, 500, 700])
        self.assert_refused("approval_mismatch", "payout", *swapped, *results, *approval, key_file=bob)
        damaged = self.create_path("approval")
        content = approval[1].read_bytes()
        damaged.write_bytes(content[:-40] + bytes([content[-40] ^ 1]) + content[-39:])
        self.assert_refused("approval_mismatch", "payout", *payout, *results, approval=damaged, key_file=bob)
        self.assert_refused("approval_invalid", "payout", *payout, *results, approval=payout[0], key_file=bob)
        expired = self.approve_payout(payout, alice, "--valid-for", 1)
        time.sleep(1.5)
        self.assert_refused("approval_expired", "payout", *payout, *results, *expired, key_file=bob)
        self.assertFalse(results[1].exists())
        for code, arguments in (("approval_expired", (*payout, *expired)), ("approval_mismatch", (*swapped, *approval)),
                                ("signature_missing", (*payout, *approval, "--key-file", alice)),
                                ("hot_key_limit_reached", (*payout, "--key-file", hot_key)),
                                ("wrong_key", (*payout, "--key-file", self.create_key()[0]))):
            self.assert_refused(code, "payout", *arguments, "--dry-run")
        for arguments in (), approval, (*approval, "--key-file", bob):
            self.run_command("payout", *payout, *arguments, "--dry-run")
        self.assertEqual(self.get_balance(10), "1000000.00")

        self.assertEqual(self.run_command("payout", *payout, *results, *approval, key_file=bob)["paid_row_count"], 3)
        self.assertTrue(self.run_command("payout", *payout, *results, *approval, key_file=carol)["is_already_paid"])
        self.assertEqual(self.get_balance(10), "998200.00")

    def test_hot_key_pays_a_file_with_two_approvals_and_a_retry_needs_new_ones(self):
        alice, bob, _, hot_key = self.set_signers(20)
        # This also names a compliance authority.
        self.run_command("registry", "apply", add_currency="PHP:2")
        self.run_command("wallet", "freeze", wallet=81)
        payout = self.make_payout(20, [500, 600], first_recipient=80)
        command = "payout", *payout, "--results", self.create_path("csv"), "--key-file", hot_key
        approvals = *self.approve_payout(payout, alice), *self.approve_payout(payout, bob)
        self.assert_refused("rows_failed", *command, *approvals)
        self.run_command("wallet", "unfreeze", wallet=81)
        self.assert_refused("approval_mismatch", *command, *approvals, "--retry-failed")
        approvals = [part for key in (alice, bob) for part in self.approve_payout(payout, key, "--retry-failed")]
        self.assertEqual(self.run_command(*command, *approvals, "--retry-failed")["paid_amount"], "1100.00")
        self.assertEqual(self.run_command("wallet", "signers", "show", wallet=20)["remaining_limit"], "100.00")

    def test_concurrent_payments_of_the_hot_key_stay_within_the_limit(self):
        *_, hot_key = self.set_signers(30)
        with ThreadPoolExecutor(max_workers=6) as pool:
            futures = [pool.submit(self.try_command, *self.make_transfer(30, "30"), key_file=hot_key) for _ in range(6)]
        self.assertEqual(sorted(future.result()["outcome"] for future in futures),
                         ["applied"] * 3 + ["hot_key_limit_reached"] * 3)
        self.assertEqual(self.run_command("wallet", "signers", "show", wallet=30)["remaining_limit"], "10.00")
        self.assert_refused("wrong_key", "wallet", "signers", "remove", wallet=30, key_file=hot_key,
                            public_key=self.create_key()[1])

    def test_signers_approve_copies_of_a_draft(self):
        alice, bob, _, hot_key = self.set_signers(40)
        self.assert_refused("wrong_key", *self.make_transfer(40, "1"), key_file=alice)
        path, review = self.create_draft(*self.make_transfer(40, "5000"))
        self.assert_refused("signature_missing", "transaction", "sign", path, wallet=40, key_file=alice)
        copy = shutil.copy(path, self.create_path("json"))
        self.run_command("transaction", "approve", path, wallet=40, key_file=alice, digest=review["digest"])
        self.run_command("transaction", "approve", copy, "--offline", wallet=40, key_file=bob, digest=review["digest"])
        signed = self.run_command("transaction", "sign", path, copy, wallet=40, key_file=hot_key)
        self.assertEqual((len(signed["approvals"]), signed["unverified_signers"]), (2, []))
        receipt = self.create_path("json")
        self.assertEqual(self.run_command("transaction", "submit", path, receipt=receipt)["outcome"], "applied")
        self.assertEqual(self.run_command("receipt", "verify", receipt)["outcome"], "applied")
        self.assertEqual(self.post_draft(path), 200)
        self.assertEqual(self.get_balance(41), "1005000.00")

    def test_wallet_with_signers_cosigns(self):
        alice, bob, _, _ = self.set_signers(51)
        path, _ = self.create_draft(*self.make_legs([(50, 51, 1), (51, 50, 5000)]), idempotency_key="deal")
        own_key = {"wallet": 51, "idempotency_key": "purchase-7"}
        self.run_command("transaction", "approve", path, key_file=alice, **own_key)
        self.run_command("transaction", "sign", path, key_file=bob, **own_key)
        self.sign_draft(path, [50], idempotency_key="deal")
        self.assertEqual(self.run_command("transaction", "submit", path)["outcome"], "applied")
        self.assertEqual(self.get_balance(50), "1004999.00")

    def test_key_of_a_cosigner_removes_no_approval(self):
        alice, bob, _, _ = self.set_signers(74)
        carol, dave, _, _ = self.set_signers(75)
        deal = *self.make_legs([(74, 75, 5000), (75, 74, 1), (76, 74, 1)]), "--idempotency-key", "deal"
        sender = {"wallet": 74, "idempotency_key": "deal"}
        cosigner = {"wallet": 75, "idempotency_key": "own"}
        path, _ = self.create_draft(*deal)
        self.run_command("transaction", "approve", path, key_file=alice, **sender)
        content = path.read_bytes()
        for command, options in (("approve", {"key_file": carol, **cosigner}),
                                 ("sign", {"wallet": 76, "idempotency_key": "own"}),
                                 ("sign", {"wallet": 76, "without_idempotency_key": True})):
            message = self.assert_refused("draft_mismatch", "transaction", command, path, **options)
            self.assertIn(f"--cosigner {options['wallet']}:KEY", message)
            self.assertEqual(path.read_bytes(), content)

        path, _ = self.create_draft(*deal, cosigner="75:own")
        self.run_command("transaction", "approve", path, key_file=alice, **sender)
        self.run_command("transaction", "approve", path, key_file=carol, **cosigner)
        self.run_command("transaction", "sign", path, key_file=dave, **cosigner)
        self.run_command("transaction", "sign", path, key_file=bob, **sender)
        # A signature covers the public keys of all signers, and that of wallet 74 was unknown.
        self.run_command("transaction", "sign", path, key_file=dave, **cosigner)
        self.sign_draft(path, [76], idempotency_key="deal")
        self.assertEqual(self.run_command("transaction", "submit", path)["outcome"], "applied")

    def test_draft_that_is_no_payment_needs_its_kind(self):
        alice, bob, carol, _ = self.set_signers(60)
        cancellation = "wallet", "cancel", "--wallet", 60, "--idempotency-key", "invoice-1"
        self.assertEqual(self.approve_and_submit(cancellation, 60, alice, bob, kind="cancel_id")["outcome"],
                         "cancelled")
        new_file, new_key = self.create_key()
        removal = "wallet", "signers", "remove", "--wallet", 60, "--public-key", new_key
        self.assert_refused("draft_mismatch", "transaction", "approve", self.create_draft(*removal)[0], wallet=60,
                            key_file=alice)
        self.assertEqual(self.approve_and_submit(removal, 60, alice, carol, kind="set_signers")["outcome"], "applied")
        self.assertEqual(self.run_command(*self.make_transfer(60, "5000"), key_file=new_file)["outcome"], "applied")

    def test_drafted_cancellation_succeeds_only_if_the_key_never_pays(self):
        alice, bob, _, hot_key = self.set_signers(70)
        # The hot key's transfer precedes the submission, and fails above its limit.
        for amount, outcome, error_code in ((None, "cancelled", None), ("1", "applied", "idempotency_key_used"),
                                            ("5000", "hot_key_limit_reached", "attempt_not_open")):
            with self.subTest(outcome=outcome):
                path, _ = self.create_draft("wallet", "cancel", wallet=70, idempotency_key=outcome)
                self.run_command("transaction", "approve", path, wallet=70, key_file=alice, kind="cancel_id")
                self.sign_draft(path, [70], key_file=bob, kind="cancel_id")
                if amount:
                    self.try_command(*self.make_transfer(70, amount), idempotency_key=outcome, key_file=hot_key)
                for _ in range(2):
                    result = self.run_command("transaction", "submit", path, expected_exit_code=1 if error_code else 0)
                    self.assertEqual((result["outcome"], result.get("error", {}).get("code")), (outcome, error_code))
        cancellation = "wallet", "cancel", "--wallet", 70, "--idempotency-key", "hot_key_limit_reached"
        self.assertTrue(self.approve_and_submit(cancellation, 70, alice, bob, kind="cancel_id")["ok"])

    def test_signers_enable_the_entry_count_with_a_draft(self):
        alice, bob, _, _ = self.set_signers(64)
        command = "wallet", "enable-entry-count", "--wallet", 64
        self.assert_refused("draft_mismatch", "transaction", "approve", self.create_draft(*command)[0], wallet=64,
                            key_file=alice)
        output = self.approve_and_submit(command, 64, alice, bob, kind="enable_entry_count")
        self.assertEqual(output["outcome"], "applied")

    def test_bad_options_are_refused(self):
        (_, first), (_, second) = self.create_key(), self.create_key()
        command = "wallet", "signers", "set", "--wallet", 70, "--signer", first
        self.assert_refused("usage_invalid", *command, threshold=2)
        self.assert_refused("usage_invalid", *command, signer=first, threshold=2)
        self.assert_refused("usage_invalid", *command, threshold=1, hot_key=second)
        self.assert_refused("usage_invalid", *command, threshold=1, hot_key=first, limit="1", period=60)
        self.assert_refused("usage_invalid", *command, threshold=1, hot_key=second, limit="0", period=60)


class ControlFaultTest(ControlCase, RestoreTestCase):
    def test_restore_that_loses_a_cancellation_voids_the_request(self):
        self.cluster = self.workspace.start_cluster(validators=4, provers=1)
        _, new_key = self.create_key()
        self.set_recovery(10, 1)
        self.run_command(*self.make_recovery_step("request", 10, new_key))
        self.back_up_holder("producer-0")
        self.run_command("wallet", "recovery", "cancel", wallet=10)
        self.cluster.stop()
        self.restore_holders()
        self.recover_cluster(placeholder_count=0)

        self.assert_refused("recovery_not_requested", *self.make_recovery_step("complete", 10, new_key))
        self.assertEqual(self.show_recovery(10)["state"], "enabled")
        self.run_command(*self.make_recovery_step("request", 10, new_key))
        self.assertEqual(self.show_recovery(10)["state"], "requested")

    def test_controls_survive_a_restart_and_an_erased_disk(self):
        self.cluster = cluster = self.workspace.start_cluster(
            **SMALL_CLUSTER, set=["producer.snapshot_interval_transactions=5",
                                  "producer.snapshot_sync_transactions_min=2"])
        new_file, new_key = self.create_key()
        self.set_recovery(10, 2)
        alice, bob, _, hot_key = self.set_signers(10)
        self.run_command(*self.make_transfer(10, "70"), key_file=hot_key)
        self.run_command(*self.make_recovery_step("request", 10, new_key))
        self.assertEqual(self.approve_and_submit(self.make_transfer(10, "5000"), 10, alice, bob)["outcome"], "applied")
        request = self.show_recovery(10)["recovery_request"]
        for _ in range(6):
            cluster.transfer(1, 2, "1")

        leader = cluster.wait_for_leader()
        cluster.kill_node(leader)
        shutil.rmtree(cluster.get_node(leader)["data_directory"])
        cluster.restart_node(leader)
        cluster.wait_until_ready(leader)
        wait_until("it has loaded a snapshot", lambda: cluster.fetch_node_status(leader)["snapshot_height"] > 0)
        for node in cluster.list_nodes("producer"):
            cluster.kill_node(node["name"])
        cluster.start()

        self.assert_refused("hot_key_limit_reached", *self.make_transfer(10, "30.01"), key_file=hot_key)
        self.assertEqual(self.show_recovery(10)["recovery_request"], request)
        self.complete_recovery(10, new_key)
        self.assert_refused("wrong_key", *self.make_transfer(10, "1"), key_file=hot_key)
        self.run_command(*self.make_transfer(10, "930"), key_file=new_file)
        self.assertEqual(self.get_balance(10), "994000.00")
        self.assert_audit_passes(cluster)
