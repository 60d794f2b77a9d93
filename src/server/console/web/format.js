// Numbers, times and records' data as text.
import { parseJson } from "./api.js";

/** @param {number} count */
export const number = (count) => count.toLocaleString("en", { maximumFractionDigits: count < 10 ? 1 : 0 });

/** @param {number} count */
export const compact = (count) =>
  count.toLocaleString("en", { notation: "compact", maximumFractionDigits: 1 });

/** @param {number} count @param {string} noun */
export const plural = (count, noun) => `${number(count)} ${noun}${count === 1 ? "" : "s"}`;

/** @param {string} text */
export const capitalized = (text) => text.charAt(0).toUpperCase() + text.slice(1);

/** @param {number} count */
export function bytes(count) {
  const power = Math.min(5, Math.floor(Math.log2(count || 1) / 10));
  return `${number(count / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

/** @param {number} ms */
export function duration(ms) {
  if (ms < 1000) return `${Math.max(0, Math.round(ms))} ms`;
  if (ms < 60_000) return `${number(ms / 1000)} s`;
  const minutes = Math.floor(ms / 60_000);
  const hours = Math.floor(minutes / 60);
  if (hours === 0) return `${minutes} min`;
  const text = hours < 24 ? `${hours} h ${minutes % 60} min` : `${Math.floor(hours / 24)} d ${hours % 24} h`;
  return text.replace(/ 0 \w+$/, "");
}

/** @param {number} time */
export function relative(time) {
  const ms = Math.round((Date.now() - time) / 1000) * 1000;
  if (Math.abs(ms) < 2000) return "just now";
  return ms > 0 ? `${duration(ms)} ago` : `in ${duration(-ms)}`;
}

/**
 * In the browser's time zone. Sweden writes dates as ISO 8601 does.
 * @param {number} time
 */
export const timestamp = (time) =>
  `${new Date(time).toLocaleString("sv")}.${String(time % 1000).padStart(3, "0")}`;

/** @param {LogRecord} record */
export const sizeOf = ({ data }) => Math.floor((data.replace(/=+$/, "").length * 3) / 4);

/**
 * Its data, or null if that isn't UTF-8.
 * @param {LogRecord} record
 */
export function textOf({ data }) {
  try {
    const raw = Uint8Array.from(atob(data), (byte) => byte.charCodeAt(0));
    return new TextDecoder("utf-8", { fatal: true }).decode(raw);
  } catch {
    return null;
  }
}

/**
 * Undefined if its data isn't JSON.
 * @param {LogRecord} record
 */
export function valueOf(record) {
  try {
    return parseJson(textOf(record) ?? "");
  } catch {
    return undefined;
  }
}

/** @param {unknown} value @param {number} [indent] */
export function jsonText(value, indent) {
  try {
    return JSON.stringify(value, null, indent) ?? "";
  } catch {
    return "(nested too deeply to show)";
  }
}
