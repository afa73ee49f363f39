# A library's workbook with the total `=C3+C4` was refused

**Found by** a model tester who compared 59 files with version 0.3.0, which accepts this one.

**How it showed.** A footer with an uncomputed `=sum(C3:C4)`, `=C3+C4` or `=SUMIF(...)` failed with `xlsx_invalid`, and no option helped.

**Cause.** Only five function names, in capitals and at the very start, counted as numeric.

**Fix.** So do those names in any case, `SUMIF`, `SUMIFS`, `SUMPRODUCT`, and arithmetic on a first operand. A formula with `&` is still refused. There is no cost.

**Test.** `test_footer_whose_uncomputed_formula_is_a_number_is_accepted`.
