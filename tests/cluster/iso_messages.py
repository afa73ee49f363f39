"""Writes pain.001 messages, and reads any ISO 20022 message."""

from xml.etree import ElementTree
from xml.sax.saxutils import escape

from payout_case import format_amount


def write_credit_transfers(path, sender, rows, execution_date="2026-01-31", message_id="MESSAGE-1"):
    """Writes a schema-valid pain.001.001.09. The accounts are written as they are given."""
    transfers = "".join(
        f"<CdtTrfTxInf><PmtId><EndToEndId>{escape(row.key)}</EndToEndId></PmtId>"
        f'<Amt><InstdAmt Ccy="USD">{format_amount(row.amount)}</InstdAmt></Amt>'
        f"<CdtrAcct><Id><Othr><Id>{row.recipient}</Id></Othr></Id></CdtrAcct>"
        + (f"<RmtInf><Ustrd>{escape(row.reference)}</Ustrd></RmtInf>" if row.reference else "")
        + "</CdtTrfTxInf>\n" for row in rows)
    path.write_text(f"""<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>
<GrpHdr><MsgId>{message_id}</MsgId><CreDtTm>2026-01-30T09:00:00</CreDtTm><NbOfTxs>{len(rows)}</NbOfTxs>
<CtrlSum>{format_amount(sum(row.amount for row in rows))}</CtrlSum><InitgPty/></GrpHdr>
<PmtInf><PmtInfId>GROUP-1</PmtInfId><PmtMtd>TRF</PmtMtd><ReqdExctnDt><Dt>{execution_date}</Dt></ReqdExctnDt><Dbtr/>
<DbtrAcct><Id><Othr><Id>{sender}</Id></Othr></Id></DbtrAcct><DbtrAgt><FinInstnId/></DbtrAgt>
{transfers}</PmtInf></CstmrCdtTrfInitn></Document>
""", encoding="utf-8")
    return path


def read_message(path):
    """Returns the root, without namespaces in the tags."""
    root = ElementTree.parse(path).getroot()
    for element in root.iter():
        element.tag = element.tag.partition("}")[2]
    return root


def list_fields(root, element_name, *paths):
    return [tuple(element.findtext(path) for path in paths) for element in root.iter(element_name)]
