"""Converts arguments to what the native module takes."""

import os
from decimal import Decimal
from typing import TypeAlias

from . import _native

FilePath: TypeAlias = str | os.PathLike[str]
# An address such as "pl-0000000042-1135", or a wallet id.
WalletName: TypeAlias = str | int


def parse_address(wallet: WalletName) -> int:
    """Returns the id of a wallet, after checking the digits of an address."""
    return _native.parse_address(str(wallet))


def format_address(wallet: WalletName) -> str:
    return _native.format_address(parse_address(wallet))


def format_amount(amount: Decimal | str) -> str:
    """A float is inexact, and an int could mean minor units, so both are refused."""
    if isinstance(amount, str):
        return amount
    if not isinstance(amount, Decimal):
        raise TypeError(f"amount {amount!r} is of type {type(amount).__name__}, expected Decimal or str")
    # normalize() would round to the context's precision.
    text = format(amount, "f")
    return text.rstrip("0").rstrip(".") if "." in text else text


def format_optional_path(path: FilePath | None) -> str | None:
    return None if path is None else os.fspath(path)
