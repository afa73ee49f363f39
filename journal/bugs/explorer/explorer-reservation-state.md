# Every reservation read "Applied" in the explorer

- **Found by:** a model reviewer of the explorer.
- **How it showed:** A voided, an expired and a partly captured reservation all showed "Applied" with the reserved amount, and their statement rows had no amount.
- **Cause:** The page showed the outcome of the reserve as that of a payment.
- **Fix:** `reservations.js` looks up the payer's three resolution ids, and the state replaces the outcome. An open reservation is refreshed. Each row says what was reserved, paid or released. A screenshot of the first attempt showed the balances scrolled out of view, so three columns now wrap.
- **Test:** `explorer-states.test.ts`: "a reserve shows what became of it" and "a token that cannot read the payer".
- **Cost:** Up to three more requests for a reserve's page, every second while it is open.
- **What remains:** A token that cannot read the payer gets the state "Unknown", and finds the resolution in its own statement.
