import os
import time
from collections import deque
from collections.abc import Iterator, Sequence

from . import _native
from .errors import LedgerError
from .outcome import Outcome, make_outcome
from .values import FilePath, WalletName, format_optional_path, parse_address
from .wallet import Wallet

RETRY_DELAY_SECONDS = 1.0
TIMEOUT_SECONDS_MAX = 86_400


class OutcomeStream(Iterator[Outcome]):
    """From Client.stream_outcomes(). After an exception, the next call continues where the stream was."""

    def __init__(self, handle: _native.Stream, follows: bool) -> None:
        self._handle = handle
        self._follows = follows
        self._page: deque[tuple[_native.Outcome, str]] = deque()
        # Resumes after the outcomes that were returned, also if there were none.
        self.cursor = handle.get_progress()[0]

    def __next__(self) -> Outcome:
        while not self._page:
            self.cursor, is_current = self._handle.get_progress()
            if is_current and not self._follows:
                raise StopIteration
            if is_current:
                time.sleep(_native.POLL_INTERVAL_SECONDS)
            self._read_page()
        handle, self.cursor = self._page.popleft()
        return make_outcome(handle, self.cursor)

    def _read_page(self) -> None:
        try:
            self._page.extend(self._handle.read_page())
        except LedgerError as error:
            if not (self._follows and error.is_transient):
                raise
            time.sleep(RETRY_DELAY_SECONDS)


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
