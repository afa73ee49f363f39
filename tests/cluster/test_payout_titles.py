"""A title above a payout file's header never selects a currency or scale, and is refused if it names another."""

from harness import ClusterTestCase, run_command
from known_failure import expect_known_failure


class PayoutTitleTest(ClusterTestCase):
    def is_title_accepted(self, currency, title, **options):
        cluster = self.workspace.start_cluster(provers=1, validators=4)
        cluster.run_command("registry", "apply", add_currency=f"{currency}:2")
        key_file = self.get_path("owner.key")
        run_command("key", "create", key_file)
        sender, recipient = (cluster.run_command("wallet", "open", registrar=0, owner_key_file=key_file,
                                                 currency=currency)["wallet"] for _ in range(2))
        cluster.run_command("supply", "issue", wallet=sender, amount=100)
        path = self.get_path("rows.csv")
        path.write_text(f'"{title}"\nrecipient,amount,reference\n{recipient},1,INV-1\n')
        result = cluster.start_command("payout", path, "--from", sender, key_file=key_file, **options).wait_for_result()
        if not result["ok"]:
            self.assert_error(result, "currency_mismatch", "--ignore-word")
        self.assertEqual(cluster.export_balances().get(int(recipient), 0), 100 if result["ok"] else 0)
        return result["ok"]

    def test_country_does_not_override_a_currency_name(self):
        self.assertFalse(self.is_title_accepted("TRY", "Suppliers in Turkey - euros"))

    def test_scale_is_refused(self):
        self.assertFalse(self.is_title_accepted("GBP", "Payroll (thousands of pounds)"))

    def test_month_before_the_own_currency_is_accepted(self):
        self.assertTrue(self.is_title_accepted("GBP", "Salaries paid in March (Sterling)"))

    def test_ignored_word_states_no_unit(self):
        self.assertTrue(self.is_title_accepted("GBP", "Euro Logistics", ignore_word="Euro"))

    def test_described_scale_is_refused(self):
        self.assertFalse(self.is_title_accepted("GBP", "Payroll, with the last three zeros left out"))

    def test_unit_in_unknown_words_is_refused(self):
        # Finnish for "Salaries, in thousands".
        is_accepted = self.is_title_accepted("GBP", "Palkat, tuhansina")
        with expect_known_failure("a unit that no known word states cannot be distinguished from a harmless title"):
            self.assertFalse(is_accepted)
