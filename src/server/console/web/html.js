import htm from "htm";
import { h } from "preact";

const parse = htm.bind(h);
const unwrapped = new WeakMap();

/**
 * Whatever a template is given becomes text or an attribute's value, and never markup. A line break counts
 * as a space, as it does in HTML and to the formatter, where htm alone would drop it.
 * @param {TemplateStringsArray} strings @param {unknown[]} values
 */
export function html(strings, ...values) {
  if (!unwrapped.has(strings))
    unwrapped.set(strings, strings.join("\0").trim().replace(/\s+/g, " ").split("\0"));
  return parse(unwrapped.get(strings), ...values);
}
