"""A title above a payout file's header names its currency or scale."""

from harness import ClusterTestCase, run_command
from known_failure import expect_known_failure


class PayoutTitleTest(ClusterTestCase):
    def is_title_accepted(self, currency, title):
        cluster = self.workspace.start_cluster(provers=1, validators=4)
        cluster.run_command("registry", "apply", add_currency=f"{currency}:2")
        key_file = self.get_path("owner.key")
        run_command("key", "create", key_file)
        sender, recipient = (cluster.run_command("wallet", "open", registrar=0, owner_key_file=key_file,
                                                 currency=currency)["wallet"] for _ in range(2))
        cluster.run_command("supply", "issue", wallet=sender, amount=100)
        path = self.get_path("rows.csv")
        path.write_text(f'"{title}"\nrecipient,amount,reference\n{recipient},1,INV-1\n')
        return cluster.start_command("payout", path, "--from", sender, key_file=key_file).wait_for_result()["ok"]

    def test_country_does_not_override_a_currency_name(self):
        is_accepted = self.is_title_accepted("TRY", "Suppliers in Turkey - euros")
        with expect_known_failure("a country before any currency name selects that country's currency"):
            self.assertFalse(is_accepted)

    def test_scale_is_refused(self):
        is_accepted = self.is_title_accepted("GBP", "Payroll (thousands of pounds)")
        with expect_known_failure("a scale in a title is ignored"):
            self.assertFalse(is_accepted)

    def test_month_before_the_own_currency_is_accepted(self):
        is_accepted = self.is_title_accepted("GBP", "Salaries paid in March (Sterling)")
        with expect_known_failure("a month before a currency name counts as a foreign country"):
            self.assertTrue(is_accepted)
