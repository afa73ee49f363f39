import os
import time
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from . import _native
from .errors import LedgerError
from .outcome import Outcome, make_outcome
from .values import FilePath, WalletName, format_optional_path, parse_address
from .wallet import Wallet

RETRY_DELAY_SECONDS = 1.0
TIMEOUT_SECONDS_MAX = 86_400


class StreamPosition(NamedTuple):
    page_number: int
    # Each with its cursor.
    outcomes: list[tuple[_native.Outcome, str]]
    next_index: int
    cursor: str
    end_cursor: str
    ends_round: bool


class OutcomeStream(Iterator[Outcome]):
    """From Client.stream_outcomes(). After an exception, the next call continues where the stream was.

    Threads may share it, and each outcome goes to one of them.
    """

    def __init__(self, handle: _native.Stream, follows: bool) -> None:
        self._handle = handle
        self._follows = follows
        cursor = handle.get_start_cursor()
        self._position = StreamPosition(0, [], 0, cursor, cursor, False)

    @property
    def cursor(self) -> str:
        """Resumes after the outcomes that were returned, also if there were none."""
        position = self._position
        return position.cursor if position.next_index < len(position.outcomes) else position.end_cursor

    def __next__(self) -> Outcome:
        while True:
            position = self._position
            outcome, next_position = self._read_after(position)
            # No call lies between this comparison and the return, so CPython runs neither a signal handler nor
            # another thread there.
            if self._position is position:
                self._position = next_position
                if outcome is not None:
                    return outcome

    def _read_after(self, position: StreamPosition) -> tuple[Outcome | None, StreamPosition]:
        """Changes nothing that a repeat with the same `position` would notice."""
        page_number, outcomes, index, _, end_cursor, ends_round = position
        if index < len(outcomes):
            handle, cursor = outcomes[index]
            return (make_outcome(handle, cursor),
                    StreamPosition(page_number, outcomes, index + 1, cursor, end_cursor, ends_round))
        if ends_round and not self._follows:
            raise StopIteration
        try:
            outcomes, next_end_cursor, ends_round = self._handle.read_page(page_number + 1)
        except LedgerError as error:
            if not (self._follows and error.is_transient):
                raise
            time.sleep(RETRY_DELAY_SECONDS)
            return None, position
        return None, StreamPosition(page_number + 1, outcomes, 0, end_cursor, next_end_cursor, ends_round)


class Client:
    """Connections to the producers of one chain, none of which it trusts.

    Threads may share it, but a forked process must create its own. The connections close when it, its wallets and
    its streams are no longer referenced.
    """

    def __init__(self, genesis_file: FilePath, *, endpoints: Sequence[str] = (), token_file: FilePath | None = None,
                 checkpoint: str | None = None, timeout_seconds: float | None = None) -> None:
        """`endpoints` has "host:port" by producer index, and replaces the addresses of the genesis."""
        if timeout_seconds is not None and not 0.001 <= timeout_seconds <= TIMEOUT_SECONDS_MAX:
            raise ValueError(f"timeout_seconds is {timeout_seconds}, expected 0.001 to {TIMEOUT_SECONDS_MAX}")
        timeout_ms = None if timeout_seconds is None else round(timeout_seconds * 1000)
        self._handle = _native.create_client(os.fspath(genesis_file), endpoints, format_optional_path(token_file),
                                             checkpoint, timeout_ms)

    def load_wallet(self, wallet: WalletName, *, key_file: FilePath | None = None,
                    wallet_seed_file: FilePath | None = None) -> Wallet:
        """Proves that the wallet exists and has the key. Without one, it only reads.

        `wallet_seed_file` is the wallet-seed.key of a development cluster.
        """
        wallet_id = parse_address(wallet)
        return Wallet(wallet_id, _native.open_wallet(self._handle, wallet_id, format_optional_path(key_file),
                                                     format_optional_path(wallet_seed_file)))

    def stream_outcomes(self, wallet: WalletName | None = None, *, cursor: str | None = None,
                        from_height: int | None = None, follow: bool = True) -> OutcomeStream:
        """Yields the final outcomes of a wallet, or of the whole ledger, in order.

        It starts after `cursor`, or at `from_height`, or at the first block. With `follow`, it waits for new outcomes
        and outlasts outages; without, it ends at the current block.
        """
        if cursor is not None and from_height is not None:
            raise ValueError("cursor and from_height exclude each other")
        wallet_id = None if wallet is None else parse_address(wallet)
        return OutcomeStream(_native.open_stream(self._handle, wallet_id, cursor, from_height or 1), follow)
