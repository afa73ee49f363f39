"""The base class of tests that add a currency to `self.cluster`."""

from harness import ClusterTestCase, run_command, write_csv

LEG_COLUMNS = ["sender", "recipient", "amount"]


class CurrencyCase(ClusterTestCase):
    def run_command(self, *arguments, **options):
        return self.cluster.run_command(*arguments, **options)

    def get_balance(self, wallet):
        return self.run_command("wallet", "balance", wallet=wallet)["final_balance"]

    def open_wallets(self, currency, amount):
        """Adds `currency`, and returns a key file and two wallets with that key, of which the first has `amount`."""
        self.run_command("registry", "apply", add_currency=currency)
        key_file = self.get_path(f"{currency}.key")
        run_command("key", "create", key_file)
        first, second = (self.run_command("wallet", "open", registrar=0, owner_key_file=key_file,
                                          currency=currency[:3])["wallet"] for _ in range(2))
        self.assertEqual(self.run_command("supply", "issue", wallet=first, amount=amount)["outcome"], "applied")
        return key_file, first, second

    def write_legs(self, rows, columns=LEG_COLUMNS):
        return write_csv(self.get_path(f"{self.id()}.csv"), columns, rows)

    def use_every_kind(self):
        key_file, provider, recipient = self.open_wallets("PHP:2", "100")
        legs = self.write_legs([[1, 2, "1"], [provider, recipient, "56"]])
        self.run_command("transfer", legs=legs, key_file=key_file)
        self.run_command("supply", "redeem", wallet=recipient, amount="6", key_file=key_file)
        return recipient, self.run_command("wallet", "freeze", wallet=recipient)["height"]

    def assert_state_is_kept(self, recipient):
        self.run_command("supply", "issue", wallet=recipient - 1, amount="1")
        self.assertEqual(self.assert_audit_passes(self.cluster)["supply"]["PHP"], "9500")
        self.assertTrue(self.run_command("wallet", "balance", wallet=recipient)["is_frozen"])
