// The address's fragment says which page shows, and with which filters, so every view has a link.
import { encodeQuery } from "./api.js";

/** @param {string} page @param {Query} query */
export const linkTo = (page, query = {}) => `#/${page}?${encodeQuery(query)}`.replace(/\?$/, "");

/** @param {string} page @param {Query} query */
export function goTo(page, query) {
  const link = linkTo(page, query);
  // The same search again loads the page afresh.
  if (link === location.hash) dispatchEvent(new HashChangeEvent("hashchange"));
  else location.assign(link);
}

/** @type {Map<string, string>} */
const visits = new Map();

/**
 * A link to the page, with the filters that it last had.
 * @param {string} page
 */
export const lastVisitTo = (page) => visits.get(page) ?? linkTo(page);

export function currentRoute() {
  const [, page = "", query = ""] = /^#\/([^?]*)\??(.*)/.exec(location.hash) ?? [];
  visits.set(page, location.hash);
  return { page, query: Object.fromEntries(new URLSearchParams(query)) };
}
