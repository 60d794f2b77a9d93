// Calls of the HTTP API. The token stays in this tab, and is sent as a header, so no other site can use it.

const TOKEN = "metalog-token";
const TIMEOUT_MS = 60_000;

export class ApiError extends Error {
  /** @param {{error: string, message: string, outcome: string, retry: boolean}} answer */
  constructor({ error, message, outcome, retry }) {
    super(message);
    this.code = error;
    this.mayPass = retry;
    this.isInDoubt = outcome === "unknown";
  }
}

/** @param {unknown} error @param {string} code */
export const hasCode = (error, code) => error instanceof ApiError && error.code === code;

export const hasToken = () => sessionStorage.getItem(TOKEN) !== null;

/** @param {string | null} token */
export function setToken(token) {
  if (token === null) sessionStorage.removeItem(TOKEN);
  else sessionStorage.setItem(TOKEN, encodeURIComponent(token));
}

/** @param {string[]} prefixes @param {string} tag */
export const covers = (prefixes, tag) => prefixes.some((prefix) => tag.startsWith(prefix));

export const newId = () => `console-${crypto.getRandomValues(new BigUint64Array(1))[0].toString(16)}`;

/** @param {Query} query */
export function encodeQuery(query) {
  const parameters = new URLSearchParams();
  for (const [name, given] of Object.entries(query)) {
    for (const value of [given].flat()) if (value || value === 0) parameters.append(name, String(value));
  }
  return String(parameters).replaceAll("%2F", "/");
}

/**
 * Numbers that JavaScript would round or shorten keep their digits.
 * @param {string} text
 */
export function parseJson(text) {
  return JSON.parse(text, (_, value, /** @type {{source?: string}} */ { source } = {}) => {
    if (typeof value !== "number" || !source) return value;
    const wouldChange =
      Math.abs(value) > Number.MAX_SAFE_INTEGER || (source !== String(value) && !/e/i.test(source));
    // @ts-expect-error TypeScript doesn't know `rawJSON` yet.
    return wouldChange ? JSON.rawJSON(source) : value;
  });
}

/**
 * @param {string} method
 * @param {string} path
 * @param {Query} query
 * @param {{body?: string, id?: string}} more
 */
export async function call(method, path, query, { body, id } = {}) {
  const headers = new Headers({ "Metalog-Console": "1" });
  if (hasToken()) headers.set("Authorization", `Bearer ${sessionStorage.getItem(TOKEN)}`);
  if (id) headers.set("Idempotency-Key", id);
  let response, answer;
  try {
    const signal = AbortSignal.timeout(TIMEOUT_MS);
    response = await fetch(`../v1/${path}?${encodeQuery(query)}`, { method, headers, body, signal });
    answer = parseJson(await response.text());
  } catch {
    const outcome = method === "GET" ? "not_applied" : "unknown";
    throw new ApiError({ error: "unavailable", message: "the server doesn't answer", outcome, retry: true });
  }
  if (!response.ok) throw new ApiError(answer);
  return answer;
}

/** @param {string} path @param {Query} query */
export const get = (path, query = {}) => call("GET", path, query);

/** @param {string} path @param {Query} query @param {{body?: string, id?: string}} [more] */
export const post = (path, query, more) => call("POST", path, query, more);

/** @returns {Promise<number>} */
export const tail = async () => (await get("tail")).seq;
