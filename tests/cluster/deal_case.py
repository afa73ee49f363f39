"""The base class of tests of deals, and the transactions with which earlier versions sent them."""

import itertools
import json

from api_client import call_operation, sign_transactions
from currency_case import CurrencyCase
from harness import wait_until, write_csv

FILE_INDEXES = itertools.count()
OLD_REFERENCE = b"old".ljust(16, b"\0").hex()


def make_cosignatures(account_ids):
    """Returns the entries that sign_transactions() signs."""
    return [{"account_id": account_id, "public_key": "00" * 32, "signature": "00" * 64} for account_id in account_ids]


def make_old_exchange(wallet, sender):
    """Returns the operation of DealCase.make_exchange(wallet, "old")."""
    legs = [{"sender": wallet + 1, "recipient": wallet, "amount": "100"},
            {"sender": wallet, "recipient": wallet + 1, "amount": "500"}]
    return {"kind": "atomic_transfer", "legs": legs, "reference": OLD_REFERENCE,
            "cosignatures": make_cosignatures(sorted({wallet, wallet + 1} - {sender}))}


def make_old_redemption(wallet):
    return {"kind": "redeem", "account_id": wallet, "amount": "400", "reference": OLD_REFERENCE,
            "cosignatures": make_cosignatures([wallet])}


def post_transaction(cluster, transaction):
    """Submits without the checks of a command, and waits until the nonce is used."""
    url = cluster.get_node("producer-0")["url"]
    wait_until("the nonce is used",
               lambda: call_operation(url, "submitTransaction", transaction, wait="final")[0] in (200, 409))


class DealCase(CurrencyCase):
    def create_path(self, suffix):
        return self.get_path(f"deal-{next(FILE_INDEXES)}.{suffix}")

    def make_exchange(self, wallet, reference="deal", step=1):
        """Returns a command that lowers the balance of `wallet` by 4."""
        rows = [(wallet + 1, wallet, 1), (wallet, wallet + 1, 5)][::step]
        legs = write_csv(self.create_path("csv"), ["sender", "recipient", "amount"], rows)
        return "transfer", "--legs", legs, "--reference", reference

    def make_redemption(self, wallet, reference="deal", issuer=24):
        """Returns a command that lowers the balance of `wallet` by 4."""
        return "supply", "redeem", "--wallet", wallet, "--amount", 4, "--reference", reference, "--issuer", issuer

    def issue_token(self, wallet):
        path = self.create_path("token")
        self.run_command("token", "issue", accounts=wallet, output=path)
        return path

    def try_command(self, *arguments, **options):
        return self.cluster.start_command(*arguments, **options).wait_for_result()

    def try_signed_draft(self, command, **options):
        """Drafts, and signs with every confirmation. Returns the path, or None after a refusal."""
        path = self.create_path("json")
        review = self.try_command(*command, draft=path)
        is_signed = review["ok"] and all(
            self.try_command("transaction", "sign", path, wallet=wallet, nonce=review["nonce"], **options)["ok"]
            for wallet in review["missing_signers"])
        return path if is_signed else None

    def post_draft(self, path):
        post_transaction(self.cluster, json.loads(path.read_text())["transaction"])

    def assert_refused(self, code, *arguments, **options):
        output = self.try_command(*arguments, **options)
        self.assertFalse(output["ok"], output)
        self.assert_error(output, code)
        return output["error"]["message"]

    def apply_brokered_deal(self, nonce=5):
        """Applies a deal of wallet 10 that wallet 12 sends. Returns a command that repeats it with `nonce`."""
        operation = make_old_exchange(10, 12) | {"legs": [{"sender": 10, "recipient": 11, "amount": "400"}],
                                                 "cosignatures": make_cosignatures([10])}
        post_transaction(self.cluster, *sign_transactions(self.cluster, [(12, 900, operation)]))
        return "transfer", "--legs", self.write_legs([(10, 11, 4)]), "--reference", "old", "--nonce", nonce
