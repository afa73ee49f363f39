"""Pays, streams and verifies receipts of a proofledger chain, through the C++ client library."""

from . import _native
from .client import Client, OutcomeStream
from .errors import LedgerError
from .outcome import Outcome, Posting, verify_receipt
from .values import format_address, parse_address
from .wallet import Balance, Payment, PaymentResult, Wallet

__version__: str = _native.VERSION
__all__ = ["Balance", "Client", "LedgerError", "Outcome", "OutcomeStream", "Payment", "PaymentResult", "Posting",
           "Wallet", "format_address", "parse_address", "verify_receipt"]
