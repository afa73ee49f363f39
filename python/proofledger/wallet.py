from __future__ import annotations

import itertools
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from decimal import Decimal
from typing import Literal, NamedTuple

from . import _native
from .errors import LedgerError
from .outcome import Outcome, make_outcome
from .values import WalletName, format_amount

CHUNK_PAYMENT_COUNT = 4096
CONCURRENT_CHUNK_COUNT = 8


class Payment(NamedTuple):
    # The idempotency key. The wallet pays it at most once, for ever.
    key: str
    recipient: WalletName
    amount: Decimal | str
    reference: str = ""


@dataclass(slots=True, eq=False)
class PaymentResult:
    # Only "applied" means paid. After "unknown", the payment may still execute: repeat it with the same key.
    status: Literal["unknown", "unused", "applied", "failed", "cancelled", "conflict"]
    attempt: int
    # The outcome is that of another call, or of an earlier payment of the list.
    is_repeat: bool
    _handle: _native.Outcome | None = field(repr=False)
    # The cause of "unknown".
    error: LedgerError | None

    @property
    def outcome(self) -> Outcome | None:
        """None for "unknown" and "unused". For "conflict", it is the other payment of the key."""
        return None if self._handle is None else make_outcome(self._handle)


@dataclass(slots=True)
class Balance:
    """Proven at the final block `height`. `available` excludes reserved funds."""

    total: Decimal
    available: Decimal
    height: int


def make_result(fields: _native._ResultFields) -> PaymentResult:
    status, attempt, is_repeat, handle, error = fields
    return PaymentResult(status, attempt, is_repeat, handle, None if error is None else LedgerError(*error))


class Wallet:
    """From Client.load_wallet(). It stores nothing, and threads may share it."""

    def __init__(self, wallet_id: int, handle: _native.Wallet) -> None:
        self.id = wallet_id
        self.address = _native.format_address(wallet_id)
        self.currency = handle.get_currency()
        self._handle = handle

    def send_payment(self, key: str, recipient: WalletName, amount: Decimal | str, reference: str = "", *,
                     retry_failed: bool = False) -> PaymentResult:
        """Pays once for `key`, and waits for the verified receipt."""
        return self.send_payments([Payment(key, recipient, amount, reference)], retry_failed=retry_failed)[0]

    def send_payments(self, payments: Iterable[Payment], *, retry_failed: bool = False) -> list[PaymentResult]:
        """Returns the results in order. If any payment is invalid, it raises LedgerError and sends none.

        `retry_failed` makes one more attempt for each key whose last one has failed with the same fields.
        """
        fields = ((key, str(recipient), format_amount(amount), reference)
                  for key, recipient, amount, reference in payments)
        chunks = []
        while chunk := list(itertools.islice(fields, CHUNK_PAYMENT_COUNT)):
            chunks.append(self._handle.prepare_payments(chunk, retry_failed))
        unsent = iter(chunks)
        tasks = deque(map(self._handle.start_payments, itertools.islice(unsent, CONCURRENT_CHUNK_COUNT)))
        results: list[PaymentResult] = []
        while tasks:
            chunk_results = tasks.popleft().wait_for_result()
            tasks.extend(map(self._handle.start_payments, itertools.islice(unsent, 1)))
            results.extend(map(make_result, chunk_results))
        return results

    def look_up_payment(self, key: str) -> PaymentResult:
        """Returns the proven state of a key. One that is "unused" may be in flight."""
        return make_result(self._handle.look_up_key(key))

    def derive_payment_id(self, key: str) -> str:
        """Returns the `payment_id` that the outcomes of `key` have."""
        return self._handle.derive_id(key)

    def prove_balance(self) -> Balance:
        total, available, height = self._handle.prove_balance()
        return Balance(Decimal(total), Decimal(available), height)
