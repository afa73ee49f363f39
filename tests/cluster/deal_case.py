"""The base class of tests of deals: redemptions, and atomic transfers with a cosigner."""

import itertools
import json

from api_client import call_operation
from currency_case import LEG_COLUMNS, CurrencyCase
from harness import wait_until, write_csv

FILE_INDEXES = itertools.count()


class DealCase(CurrencyCase):
    def create_path(self, suffix):
        return self.get_path(f"deal-{next(FILE_INDEXES)}.{suffix}")

    def make_legs(self, rows):
        return "transfer", "--legs", write_csv(self.create_path("csv"), LEG_COLUMNS, rows)

    def make_exchange(self, wallet, key="deal", step=1, amount=5):
        """Returns a command that lowers the balance of `wallet` by 4."""
        rows = [(wallet + 1, wallet, 1), (wallet, wallet + 1, amount)]
        return *self.make_legs(rows[::step]), "--idempotency-key", key

    def make_redemption(self, wallet, key=None, issuer=24, amount=4):
        """Returns a command that lowers the balance of `wallet` by 4."""
        return ("supply", "redeem", "--wallet", wallet, "--amount", amount, "--issuer", issuer,
                "--idempotency-key", key or f"wire-{wallet}")

    def issue_token(self, wallet):
        path = self.create_path("token")
        self.run_command("token", "issue", accounts=wallet, output=path)
        return path

    def try_command(self, *arguments, **options):
        return self.cluster.start_command(*arguments, **options).wait_for_result()

    def create_draft(self, *arguments, **options):
        """Returns the path and the review."""
        path = self.create_path("json")
        return path, self.run_command(*arguments, draft=path, **options)

    def sign_draft(self, path, wallets, **options):
        """Returns the last review."""
        return [self.run_command("transaction", "sign", path, wallet=wallet, **options) for wallet in wallets][-1]

    def create_signed_draft(self, command, **options):
        """Every signer gives the draft's key as its own."""
        path, review = self.create_draft(*command)
        self.sign_draft(path, review["missing_signers"], idempotency_key=review["idempotency_key"], **options)
        return path

    def post_draft(self, path):
        """Submits without the checks of a command. Returns the status code once the nonce or attempt is used."""
        url, transaction = self.cluster.get_node("producer-0")["url"], json.loads(path.read_text())["transaction"]
        return wait_until("the transaction is final", lambda: {
            call_operation(url, "submitTransaction", transaction, wait="final")[0]} & {200, 409}).pop()

    def assert_refused(self, code, *arguments, **options):
        output = self.try_command(*arguments, **options)
        self.assertFalse(output["ok"], output)
        self.assert_error(output, code)
        return output["error"]["message"]
