// Amounts as text. The registry has each currency's decimals.

import { fetchPaymentData } from "./api.js";
import { formatAmount } from "./format.js";

/** @type {Map<string, number>} */
const decimalCounts = new Map();

/** @param {string} currency A failed transaction may name one that the registry lacks. */
export async function createMoneyFormatter(currency) {
  if (!decimalCounts.has(currency)) {
    const { currencies } = (await fetchPaymentData("v1/registry")).proof.registry;
    for (const { code, decimal_count: decimalCount } of currencies) decimalCounts.set(code, decimalCount);
  }
  const decimalCount = decimalCounts.get(currency);
  return (/** @type {string} */ minorUnits) =>
    decimalCount === undefined
      ? `${minorUnits} minor units of ${currency}`
      : formatAmount(minorUnits, currency, decimalCount);
}

/**
 * Only a failed or pending amount of format 1 has no currency. It takes that of `currencyAccount`, which may not exist,
 * and which a scoped token may be unable to read.
 *
 * @param {{amount?: string, currency?: string, currencyAccount: number}[]} items
 * @returns {Promise<string[]>} Empty for an item without an amount.
 */
export async function formatAmounts(items) {
  /** @type {Map<number, string | undefined>} */
  const accountCurrencies = new Map();
  const texts = [];
  for (const { amount, currency, currencyAccount } of items) {
    if (amount !== undefined && currency === undefined && !accountCurrencies.has(currencyAccount)) {
      const report = await fetchPaymentData(`v1/accounts/${currencyAccount}`).catch(() => undefined);
      accountCurrencies.set(currencyAccount, report?.final.currency);
    }
    const code = currency ?? accountCurrencies.get(currencyAccount);
    if (amount === undefined) texts.push("");
    else texts.push(code === undefined ? `${amount} minor units` : (await createMoneyFormatter(code))(amount));
  }
  return texts;
}
