// Finds the `catch` and `finally` blocks in a function's text. It needs only tokens and brackets for that.

/** Where a function has got to. */
export interface Place {
  /** `besideCatch` is outside the others, in a function that has a `catch` block. */
  block: "catch" | "finally" | "besideCatch" | "plain";
  /** Whether the statement awaits or returns what it calls, or has no `void` and its `catch` block awaits later. */
  awaits: boolean;
  /** Whether an earlier statement has an `await`. */
  followsAwait: boolean;
  /** Whether a `finally` block assigns or pushes what it calls, and uses that later, but in no race. */
  stores?: boolean;
}

interface Bracket {
  /** The token before it. For a `catch` block that is the keyword, whatever it binds. */
  owner: string;
  /** Whether its present statement or item awaits or returns a value. */
  awaits: boolean;
  /** Whether it is within a chain of names and calls that follows `void`. */
  discards?: boolean;
  /** The token before its present statement's `=` or `.push`. */
  store?: string;
}

const TOKEN =
  /\s+|\/\/.*|\/\*[^]*?\*\/|(["'])(?:\\[^]|(?!\1).)*\1|[\p{ID_Continue}$#]+|\+\+|--|=>|==+|\?\.(?!\d)|[^]/uy;
const NAME = /^[\p{ID_Continue}$]/u;
const BLANK = /^(\s|\/[/*])/;
const REST_OF_TEMPLATE = /(?:\\[^]|[^\\])*?(?:`|\$\{)/y;
const REST_OF_REGEXP = /(?:\\.|\[(?:\\.|[^\\\]\n])*\]|[^\\/[\n])+\//y;
/** A slash after one of these divides, and any other begins a regular expression. */
const OPERAND =
  /^(?!(?:return|typeof|case|in|of|void|delete|await|yield|else|do)$)[\p{ID_Continue}$#"')\]]|^(\+\+|--)$/u;

/** A function that is written out as the argument of a promise's `catch` is a block too. */
export function placeAt(source: string, functionStart: number, position: number): Place {
  const isCallback = /\.catch\(\s*$/.test(source.slice(Math.max(functionStart - 200, 0), functionStart));
  const open: Bracket[] = [{ owner: isCallback ? "catch" : "", awaits: false }];
  let [last, owner, hasCatch, hasAwait, followsAwait] = ["", "", false, false, false];
  let place: Place | undefined;
  let handler: Bracket | undefined;
  let cleanup: Bracket[] = [];
  let [store, operand]: (string | undefined)[] = [];
  for (const [token, end] of tokensOf(source, functionStart)) {
    const inner = open.at(-1) as Bracket;
    const isClosing = [")", "]", "}"].includes(token);
    const endsItem = token === ";" || token === "," || (last === ")" && NAME.test(token));
    if (endsItem || (last === "=>" && token === "{")) inner.awaits = false;
    if (endsItem) inner.store = undefined;
    if (token === "=" || token === ".push") inner.store = operand;
    if (token !== ".") operand = token;
    inner.discards &&= [".", "(", "["].includes(token) || last === "." || last === "new";
    inner.discards ||= last === "void" && token !== "0";
    followsAwait ||= hasAwait && !open.some((it) => it.awaits);
    if (end > position && !place) {
      place = placeWithin(open, followsAwait);
      handler = inner.discards ? undefined : open.find((it) => it.owner === "catch");
      cleanup = place.block === "finally" ? open.slice(open.findIndex((it) => it.owner === "finally")) : [];
      store =
        inner.discards || cleanup.some(isRace) ? undefined : cleanup.filter((it) => it.store).at(-1)?.store;
    } else if (place && store && open.includes(cleanup[0] as Bracket)) {
      // An index or a pattern has no one name.
      place.stores ||= token === store || store === "]" || store === "}";
      // After a cancel no timer could win against it.
      if (token === store && open.slice(open.indexOf(cleanup[0] as Bracket)).some(isRace))
        [place.stores, store] = [false, undefined];
    }
    if (place && open.length === 1 && (isClosing || endsItem || last === "}")) break;
    if (isClosing) open.length = Math.max(open.length - 1, 1);
    else if (["[", "{", "${"].includes(token)) open.push({ owner, awaits: false });
    else if (token === "(") open.push({ owner: `${owner}(`, awaits: false });
    else if (["await", "yield", "return", "=>"].includes(token)) inner.awaits = true;
    hasCatch ||= token === "catch";
    const isAwait = token === "await" || token === "yield"; // Compilers write that for ES2015 and ES2016.
    hasAwait ||= isAwait;
    if (isAwait && place && handler && open.includes(handler)) place.awaits = true;
    [last, owner] = [token, isClosing && inner.owner === "catch(" ? "catch" : token];
  }
  place ??= placeWithin(open, followsAwait);
  return place.block === "plain" && hasCatch ? { ...place, block: "besideCatch" } : place;
}

function isRace({ owner }: Bracket): boolean {
  return owner === ".race(" || owner === ".any(";
}

function placeWithin(open: Bracket[], followsAwait: boolean): Place {
  const owners = open.map((it) => it.owner);
  const awaits = open.slice(Math.max(owners.indexOf("catch"), 0)).some((it) => it.awaits);
  const block = owners.includes("catch") ? "catch" : owners.includes("finally") ? "finally" : "plain";
  return { block, awaits, followsAwait };
}

/** A template's text and a regular expression count as an empty string. A property keeps its dot, and `?.` is one. */
function* tokensOf(text: string, start: number): Generator<[token: string, end: number]> {
  let [at, last] = [start, ""];
  const take = (pattern: RegExp): string => {
    pattern.lastIndex = at;
    const taken = pattern.exec(text)?.[0] ?? "";
    at += taken.length;
    return taken;
  };
  const braces: string[] = [];
  while (at < text.length) {
    let token = take(TOKEN);
    if (BLANK.test(token)) continue;
    if (token === "?.") token = ".";
    if (token === "/" && !OPERAND.test(last) && take(REST_OF_REGEXP)) token = '""';
    const resumesTemplate = token === "}" && braces.pop() === "${";
    if (resumesTemplate) yield [token, at];
    if (resumesTemplate || token === "`") token = take(REST_OF_TEMPLATE).endsWith("${") ? "${" : '""';
    if (token === "{" || token === "${") braces.push(token);
    const isProperty = last === "." && NAME.test(token);
    yield [isProperty ? `.${token}` : token, at];
    last = isProperty ? "name" : token;
  }
}
