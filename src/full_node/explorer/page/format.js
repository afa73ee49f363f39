/** @param {number | bigint} count */
export function formatCount(count) {
  return count.toLocaleString("en-US");
}

/** @param {number} durationMs */
export function formatDuration(durationMs) {
  return durationMs < 1000 ? `${durationMs} ms` : `${(durationMs / 1000).toFixed(durationMs < 10000 ? 2 : 0)} s`;
}

/** @param {string} durationMs A decimal integer. Returns it exactly, such as "1 d 30 min". */
export function formatExactDuration(durationMs) {
  let remainderMs = BigInt(durationMs);
  const parts = [];
  for (const [unit, unitMs] of Object.entries({ d: 86_400_000n, h: 3_600_000n, min: 60_000n, s: 1000n, ms: 1n })) {
    if (remainderMs >= unitMs) parts.push(`${formatCount(remainderMs / unitMs)} ${unit}`);
    remainderMs %= unitMs;
  }
  return parts.join(" ") || "0 s";
}

/** @param {string} text Hexadecimal digits. */
export function parseHex(text) {
  return Uint8Array.from(text.match(/../g) ?? [], (digits) => parseInt(digits, 16));
}

/** @param {Uint8Array} bytes */
export function formatHex(bytes) {
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** @param {string} key In hexadecimal. Returns the form that the commands print and accept, which ends in a CRC-32. */
export function formatPublicKey(key) {
  let checksum = ~0;
  for (const byte of parseHex(key)) {
    checksum ^= byte;
    for (let bit = 0; bit < 8; bit++) checksum = (checksum >>> 1) ^ (checksum & 1 ? 0xedb88320 : 0);
  }
  return `plpub-${key}-${(~checksum >>> 0).toString(16).padStart(8, "0")}`;
}

/** @param {number} timeMs A leader chooses it, so it may be outside the range of Date. */
export function formatTime(timeMs) {
  return (
    new Date(timeMs)
      .toJSON()
      ?.replace("T", " ")
      .replace(/\.\d+Z/, " UTC") ?? `${timeMs} ms`
  );
}

/**
 * @param {string} minorUnits
 * @param {string} currency
 * @param {number} decimalCount
 */
export function formatAmount(minorUnits, currency, decimalCount) {
  const digits = minorUnits.replace("-", "").padStart(decimalCount + 1, "0");
  const whole = formatCount(BigInt(digits.slice(0, digits.length - decimalCount)));
  const fraction = decimalCount === 0 ? "" : `.${digits.slice(-decimalCount)}`;
  return `${minorUnits.startsWith("-") ? "−" : ""}${whole}${fraction} ${currency}`;
}

/** @param {string} reference 16 bytes in hexadecimal. Returns their text if they are zero-padded printable UTF-8. */
export function formatReference(reference) {
  const bytes = parseHex(reference);
  try {
    const text = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes).replace(/\0+$/, "");
    return /\p{Cc}/u.test(text) ? reference : text;
  } catch {
    return reference;
  }
}

/** @param {string} name In snake case. */
export function formatName(name) {
  return name[0].toUpperCase() + name.slice(1).replaceAll("_", " ");
}

/** @param {number} accountId */
export function formatAddress(accountId) {
  return `pl-${String(accountId).padStart(10, "0")}-${String((accountId * 10000 + 1) % 9973).padStart(4, "0")}`;
}

/** @param {string} text */
export function parseAccountId(text) {
  const accountId = Number(/^pl-(\d{10})-\d{4}$/i.exec(text)?.[1]);
  if (formatAddress(accountId) === text.toLowerCase() && accountId < 2 ** 32) return accountId;
  if (/^\d{1,10}$/.test(text) && Number(text) < 2 ** 32) return Number(text);
  throw new Error(`“${text.slice(0, 60)}” is not an account id or an address with valid check digits.`);
}

/**
 * @param {string} text It may begin with the apostrophe that keeps a spreadsheet from rounding it.
 * @param {string} name
 */
export function parseUint64(text, name) {
  const digits = /^\d{1,3}(,\d{3})+$/.test(text) ? text.replaceAll(",", "") : text.replace(/^'/, "");
  if (/^\d{1,20}$/.test(digits) && BigInt(digits) < 2n ** 64n) return BigInt(digits);
  throw new Error(`“${text.slice(0, 60)}” is not a ${name}: expected a whole number below 2^64.`);
}
