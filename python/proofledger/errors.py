class LedgerError(Exception):
    """A failed operation. `code` is stable, and `is_transient` is true if the same call may succeed later."""

    def __init__(self, code: str, message: str, is_transient: bool = False) -> None:
        super().__init__(code, message, is_transient)
        self.code = code
        self.message = message
        self.is_transient = is_transient

    def __str__(self) -> str:
        return f"{self.message} ({self.code})"
