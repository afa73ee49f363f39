"""Usage: reconcile.py GENESIS CAMT053

Compares a statement with the verified receipts of its wallet and blocks, and lists every difference.
"""

import sys
from collections import Counter
from decimal import Decimal
from xml.etree import ElementTree

import proofledger

# The block's height and the transaction's index; the signed amount; and the counterparty's address.
Entry = tuple[str, Decimal, str | None]


def get_text(element: ElementTree.Element, path: str) -> str:
    return element.findtext("/".join(f"{{*}}{name}" for name in path.split("/")), "")


def read_entries(statement: ElementTree.Element) -> Counter[Entry]:
    entries: Counter[Entry] = Counter()
    for entry in statement.iterfind("{*}Ntry"):
        sign, party = (1, "DbtrAcct") if get_text(entry, "CdtDbtInd") == "CRDT" else (-1, "CdtrAcct")
        entries[get_text(entry, "AcctSvcrRef").rpartition("-")[0], sign * Decimal(get_text(entry, "Amt")),
                get_text(entry, f"NtryDtls/TxDtls/RltdPties/{party}/Id/Othr/Id") or None] += 1
    return entries


def list_entries(outcome: proofledger.Outcome, wallet: int) -> list[Entry]:
    return [(f"{outcome.height}-{outcome.index}", sign * (posting.amount or Decimal()),
             # The counterparty of an issuance or a redemption is the issuer.
             proofledger.format_address(outcome.sender if other is None else other)
             if other is not None or outcome.sender != wallet else None)
            for posting in outcome.postings
            for sign, own, other in [(-1, posting.debited_wallet, posting.credited_wallet),
                                     (1, posting.credited_wallet, posting.debited_wallet)] if own == wallet]


def main(genesis_file: str, statement_file: str) -> int:
    statement = ElementTree.parse(statement_file).findall(".//{*}Stmt")[0]
    wallet, first_height, last_height = map(int, get_text(statement, "Id").split("-"))
    opening, closing = (Decimal(get_text(balance, "Amt")) for balance in statement.iterfind("{*}Bal"))
    stated = read_entries(statement)

    client = proofledger.Client(genesis_file)
    latest = client.load_wallet(wallet).prove_balance()
    if last_height > latest.height:
        sys.exit("Stmt/Id names no final blocks, as for a period without a block, so nothing verifies the balances")
    verified: Counter[Entry] = Counter()
    balance = latest.total
    for outcome in client.stream_outcomes(wallet, from_height=first_height, follow=False):
        assert outcome.balance is not None and outcome.change is not None
        if outcome.height > last_height:
            balance = outcome.balance - outcome.change
            break
        verified.update(list_entries(outcome, wallet))
        balance = outcome.balance

    differences = [f"only in the statement: {entry}" for entry in (stated - verified).elements()]
    differences += [f"only in the ledger: {entry}" for entry in (verified - stated).elements()]
    if not closing == balance == opening + sum(amount for _, amount, _ in verified.elements()):
        differences.append(f"the statement goes from {opening} to {closing}, but the ledger closes at {balance}")
    print(*differences, f"entry_count: {stated.total()}", f"closing_balance: {closing}",
          f"difference_count: {len(differences)}", sep="\n")
    return 1 if differences else 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) == 3 else __doc__)
