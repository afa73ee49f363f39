#pragma once

// Builds xlsx workbooks and pain.001 messages. Its users link proofledger_csv, for libzip.

#include <fmt/format.h>
#include <zip.h>

#include <filesystem>
#include <map>

#include "base/assert.hpp"

namespace proofledger {

/// By name.
using WorkbookParts = std::map<std::string, std::string>;

inline void write_zip_file(const std::filesystem::path& path, const WorkbookParts& parts, bool is_compressed = true) {
  zip_t* archive = zip_open(path.c_str(), ZIP_CREATE | ZIP_TRUNCATE, nullptr);
  PROOFLEDGER_ASSERT(archive != nullptr, "cannot create {}", path.string());
  for (const auto& [name, text] : parts) {
    const zip_int64_t index =
        zip_file_add(archive, name.c_str(), zip_source_buffer(archive, text.data(), text.size(), 0), 0);
    zip_set_file_compression(archive, index, is_compressed ? ZIP_CM_DEFLATE : ZIP_CM_STORE, is_compressed ? 1 : 0);
  }
  const int result = zip_close(archive);
  PROOFLEDGER_ASSERT(result == 0, "cannot write {}", path.string());
}

inline std::string make_text_cell(std::string_view text) {
  return fmt::format(R"(<c t="inlineStr"><is><t>{}</t></is></c>)", text);
}

/// See make_workbook() for `style_index`.
inline std::string make_number_cell(std::string_view number, size_t style_index = 0) {
  return fmt::format(R"(<c s="{}"><v>{}</v></c>)", style_index, number);
}

inline std::string make_sheet(std::string_view rows) {
  return fmt::format(R"(<worksheet xmlns="urn:sheet"><sheetData>{}</sheetData></worksheet>)", rows);
}

/// Has the sheets Pay, with `rows`, and Notes. Style 1 has the format `format_code`, and style 2 the short date.
inline WorkbookParts make_workbook(std::string_view rows, std::string_view format_code = "0.00",
                                   std::string_view shared_strings = "") {
  return {
      {"_rels/.rels",
       R"(<Relationships><Relationship Id="a" Type="x/officeDocument" Target="xl/workbook.xml"/></Relationships>)"},
      {"xl/_rels/workbook.xml.rels",
       R"(<Relationships><Relationship Id="a" Type="x/worksheet" Target="pay.xml"/>)"
       R"(<Relationship Id="b" Type="x/worksheet" Target="/xl/notes.xml"/>)"
       R"(<Relationship Id="c" Type="x/styles" Target="styles.xml"/>)"
       R"(<Relationship Id="d" Type="x/sharedStrings" Target="../xl/strings.xml"/></Relationships>)"},
      {"xl/workbook.xml",
       R"(<workbook xmlns:r="urn:r"><workbookPr date1904="0"/><sheets><sheet name="Notes" state="visible" r:id="b"/>)"
       R"(<sheet name="Pay" r:id="a"/></sheets></workbook>)"},
      {"xl/pay.xml", make_sheet(rows)},
      {"xl/notes.xml", make_sheet("<row>" + make_text_cell("Approved") + "</row>")},
      {"xl/styles.xml",
       fmt::format(R"(<styleSheet><numFmts><numFmt numFmtId="164" formatCode='{}'/></numFmts><cellXfs><xf/>)"
                   R"(<xf numFmtId="164"/><xf numFmtId="14"/></cellXfs></styleSheet>)",
                   format_code)},
      {"xl/strings.xml", fmt::format("<sst>{}</sst>", shared_strings)}};
}

/// Pays 1,239.50 USD from wallet 2, in two groups: 1,234.50 to wallet 42, and 2.00 and 3.00 to wallet 3.
inline constexpr std::string_view sample_credit_transfers = R"(<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>
<GrpHdr><MsgId>M&amp;1</MsgId><NbOfTxs>3</NbOfTxs><CtrlSum>1239.5</CtrlSum></GrpHdr>
<PmtInf><PmtInfId>G-1</PmtInfId><PmtMtd>TRF</PmtMtd><NbOfTxs>1</NbOfTxs><CtrlSum>1234.500</CtrlSum>
<ReqdExctnDt><Dt>2026-01-31Z</Dt></ReqdExctnDt><DbtrAcct><Id><Othr><Id>pl-0000000002-0055</Id></Othr></Id></DbtrAcct>
<CdtTrfTxInf><PmtId><InstrId>I-1</InstrId><EndToEndId>E-1</EndToEndId><UETR>123e4567-e89b-42d3-a456-426614174000</UETR>
</PmtId><Amt><InstdAmt Ccy="USD">1234.50</InstdAmt></Amt><CdtrAcct><Id><Othr><Id>pl-0000000042-1135</Id></Othr></Id>
</CdtrAcct><RmtInf><Ustrd>Rent</Ustrd><Ustrd>&lt;May&gt;</Ustrd></RmtInf></CdtTrfTxInf></PmtInf>
<PmtInf><PmtInfId>G-2</PmtInfId><PmtMtd>TRF</PmtMtd><ReqdExctnDt><DtTm>2026-01-31T12:00:00.5+02:00</DtTm></ReqdExctnDt>
<DbtrAcct><Id><Othr><Id>2</Id></Othr></Id></DbtrAcct>
<CdtTrfTxInf><PmtId><InstrId>I-2</InstrId><EndToEndId>E-2</EndToEndId></PmtId><Amt><InstdAmt Ccy="USD"> +2. </InstdAmt>
</Amt><CdtrAcct><Id><Othr><Id>pl-0000000003-0082</Id></Othr></Id></CdtrAcct>
<RmtInf><Strd><CdtrRefInf><Ref>RF18539007547034</Ref></CdtrRefInf></Strd></RmtInf></CdtTrfTxInf>
<CdtTrfTxInf><PmtId><InstrId>I-3</InstrId><EndToEndId>E-3</EndToEndId></PmtId><Amt><InstdAmt Ccy="USD">3</InstdAmt>
</Amt><CdtrAcct><Id><Othr><Id>pl-0000000003-0082</Id></Othr></Id></CdtrAcct></CdtTrfTxInf></PmtInf>
</CstmrCdtTrfInitn></Document>
)";

}  // namespace proofledger
