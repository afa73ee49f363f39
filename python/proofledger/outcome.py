import json
import os
from dataclasses import dataclass, field
from decimal import Decimal

from . import _native
from .values import FilePath


@dataclass(slots=True)
class Posting:
    """A movement of money. An issuance has no debited wallet, and a redemption no credited one."""

    amount_minor_units: int
    debited_wallet: int | None = None
    credited_wallet: int | None = None
    # Unknown for some transactions from before version 0.3.0.
    currency: str | None = None
    # Also unknown to verify_receipt() for a currency that the genesis lacks.
    amount: Decimal | None = None


@dataclass(slots=True)
class Outcome:
    """A final transaction whose receipt is verified. It has postings only if `outcome` is "applied"."""

    id: str
    height: int
    index: int
    time_ms: int
    kind: str
    outcome: str
    transaction_hash: str
    sender: int
    postings: list[Posting]
    _handle: _native.Outcome = field(repr=False, compare=False)
    payment_id: str | None = None
    nonce: int | None = None
    reservation_id: str | None = None
    reference: str | None = None
    opened_wallet: int | None = None
    # Only in the stream of a wallet.
    change: Decimal | None = None
    balance: Decimal | None = None
    # Only in a stream: resumes after this outcome.
    cursor: str | None = None

    def format_receipt(self) -> str:
        """Returns the text of a receipt file, for verify_receipt() and `proofledger receipt verify`."""
        return self._handle.format_receipt()


def make_outcome(handle: _native.Outcome, cursor: str | None = None) -> Outcome:
    fields = json.loads(handle.format_json())
    fields["postings"] = [
        Posting(int(posting["amount_minor_units"]), posting.get("debited_wallet"), posting.get("credited_wallet"),
                posting.get("currency"), Decimal(posting["amount"]) if "amount" in posting else None)
        for posting in fields["postings"]]
    for name, convert in ("nonce", int), ("change", Decimal), ("balance", Decimal):
        if name in fields:
            fields[name] = convert(fields[name])
    return Outcome(**fields, _handle=handle, cursor=cursor)


def verify_receipt(text: str, genesis_file: FilePath, *, checkpoint: str | None = None) -> Outcome:
    """Verifies a receipt offline, or raises LedgerError. A failure has an authentic receipt too: read `outcome`."""
    return make_outcome(_native.verify_receipt(text, os.fspath(genesis_file), checkpoint))
