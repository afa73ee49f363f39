"""The import of a legacy wallet that has cosigned a transaction whose sender used an idempotency key."""

from currency_case import CurrencyCase
from harness import DEFAULT_BALANCE, LEGACY_CLUSTER, write_csv
from import_case import import_wallet, try_import

BROKER = 40
WALLET = 50
RECIPIENT = 1


class KeyedDealImportTest(CurrencyCase):
    def test_deal_that_was_cosigned_for_a_keyed_sender_is_not_paid_again(self):
        self.cluster = self.workspace.start_cluster(**{**LEGACY_CLUSTER, "validators": 4, "provers": 1})
        self.run_command("wallet", "enable-ids", wallet=BROKER)
        deal = {"legs": self.write_legs([[WALLET, RECIPIENT, "0.05"]]), "idempotency_key": "deal-1",
                "reference": "deal-1"}
        self.assertEqual(self.run_command("transfer", "--from", BROKER, **deal)["outcome"], "applied")

        # Without --accept-unmatched, the import must either match the deal or fail.
        keys = write_csv(self.get_path("keys.csv"), ["key", "reference"], [("deal-1", "deal-1")])
        self.assert_error(try_import(self.cluster, WALLET, keys=keys), "unmatched_payments")
        self.assertEqual(import_wallet(self.cluster, WALLET, keys=keys)["cancelled_key_count"], 1)
        self.cluster.start_command("transfer", "--from", WALLET, **deal).wait_for_result()
        debit = DEFAULT_BALANCE - self.cluster.export_balances()[WALLET]
        self.assertEqual(debit, 5)
