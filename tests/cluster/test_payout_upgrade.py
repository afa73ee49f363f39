"""The complete and interrupted payouts of versions 0.1.0 and 0.2.0, with their caches, are finished and paid once."""

import json
import tarfile

from harness import ClusterTestCase, write_csv
from payout_case import ROW_FIRST_NONCE
from write_stored_payouts import PAYOUT_ARCHIVE, PAYOUTS, ROWS, start_payout

# By sender: the refusal of the original command, and the options that resolve it. The key of version 0.1.0 omits the
# extra column, and version 0.2.0 recorded a random digest after it had skipped a row.
REFUSALS = {6: ("payout_similar", {"payout_nonce": ROW_FIRST_NONCE}),
            7: ("payout_unfinished", {"payout_nonce": ROW_FIRST_NONCE}),
            13: ("payout_changed", {"amend": True})}


class PayoutUpgradeTest(ClusterTestCase):
    def start_stored_cluster(self):
        with tarfile.open(PAYOUT_ARCHIVE) as archive:
            archive.extractall(self.workspace.directory)
        cluster = self.workspace.add_cluster()
        # An extracted voting record counts as a copy.
        cluster.run_command("cluster", "recover", accept="witnesses_missing")
        cluster.start()
        return cluster

    def test_amendment_does_not_pay_a_skipped_row(self):
        cluster = self.start_stored_cluster()
        write_csv(cluster.directory / "payout.csv", ["recipient", "amount", "reference", "note"],
                  ROWS + [(3, "1.00", "INV-3", "Carol")])
        options = {"name": "Payroll January", "amend": True, "allow_repeats": True}
        self.assert_error(start_payout(cluster, 12, **options).wait_for_json(1), "payout_similar", "Version 0.2.0")
        initial_balance = cluster.export_balances()[1]
        self.assertEqual(start_payout(cluster, 12, skip_paid=True, **options).wait_for_json()["paid_row_count"], 3)
        self.assertEqual(cluster.export_balances()[1], initial_balance)

        # The batch of wallet 13 is interrupted.
        self.assert_error(start_payout(cluster, 13, **options).wait_for_json(1), "payout_similar", "Version 0.2.0")
        self.assertEqual(start_payout(cluster, 13, skip_paid=True, **options).wait_for_json()["paid_row_count"], 3)
        self.assertEqual(cluster.export_balances()[1], initial_balance)

    def test_amendment_without_a_paid_row_does_not_pay_a_skipped_row(self):
        cluster = self.start_stored_cluster()
        write_csv(cluster.directory / "payout.csv", ["recipient", "amount", "reference", "note"], ROWS[:1])
        command = start_payout(cluster, 12, name="Payroll January", amend=True, allow_repeats=True,
                               allow_changed_rows=True)
        self.assert_error(command.wait_for_json(1), "payout_similar", "Version 0.2.0")

    def test_amended_batch_does_not_hide_a_skipped_row(self):
        cluster = self.start_stored_cluster()
        header, options = ["recipient", "amount", "reference", "note"], {"name": "Payroll January", "amend": True}
        write_csv(cluster.directory / "payout.csv", header, ROWS[1:])
        start_payout(cluster, 13, **options).wait_for_json()
        write_csv(cluster.directory / "payout.csv", header, ROWS)
        self.assert_error(start_payout(cluster, 13, allow_repeats=True, **options).wait_for_json(1), "payout_similar",
                          "Version 0.2.0")

    def test_stored_payouts_are_paid_once(self):
        cluster = self.start_stored_cluster()
        stored_balances = json.loads((cluster.directory / "expected.json").read_text())["balances"]
        self.assert_error(start_payout(cluster, 4, name="payroll-january").wait_for_json(1), "payout_repeated")
        for sender in 14, 15:
            self.assert_error(start_payout(cluster, sender, allow_repeats=True).wait_for_json(1), "payout_changed")

        for sender, (_, options, is_interrupted) in PAYOUTS.items():
            with self.subTest(sender=sender):
                code, further_options = REFUSALS.get(sender, (None, {}))
                if code:
                    self.assert_error(start_payout(cluster, sender, **options).wait_for_json(1), code)
                report = start_payout(cluster, sender, **options, **further_options).wait_for_json()
                self.assertEqual(report["is_already_paid"], not is_interrupted)
                open_amount = 100_200 if "skip_paid" in options else 200_300
                self.assertEqual(stored_balances[str(sender)] - cluster.export_balances()[sender],
                                 open_amount if is_interrupted else 0)
        self.assertTrue(start_payout(cluster, 12, name="Payroll January").wait_for_json()["is_already_paid"])
