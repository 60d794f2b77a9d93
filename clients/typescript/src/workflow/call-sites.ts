// The calls on the stack, and where in its function each is.
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { createRequire } from "node:module";
import { pathToFileURL } from "node:url";

import { type Place, placeAt } from "./blocks.js";

export type Site = NodeJS.CallSite;

interface Script {
  source: string;
  /** The offset of each line, by the number that the stack gives it. */
  lineStarts: Map<number, number>;
  places: Map<number, Place>;
}

const MAX_SITES = 32;
const MAX_SCRIPTS = 64;
const scripts = new Map<string, Script | undefined>();

/** The innermost first, from the caller of `inner` to the callee of `outer`. */
export function sitesBetween(inner: (...words: never[]) => unknown, outer: { name: string }): Site[] {
  const usual = {
    prepareStackTrace: Reflect.get(Error, "prepareStackTrace") as unknown,
    limit: Error.stackTraceLimit,
  };
  // These fail quietly where `Error` is frozen, and the stack is text then.
  Reflect.set(Error, "prepareStackTrace", (_: unknown, sites: Site[]) => sites);
  Reflect.set(Error, "stackTraceLimit", MAX_SITES);
  const holder: { stack?: unknown } = {};
  Error.captureStackTrace(holder, inner);
  const sites = Array.isArray(holder.stack) ? (holder.stack as Site[]) : [];
  Reflect.set(Error, "prepareStackTrace", usual.prepareStackTrace);
  Reflect.set(Error, "stackTraceLimit", usual.limit);
  const end = sites.findIndex((it) => it.isAsync() || it.getFunctionName() === outer.name);
  const own = sites
    .slice(0, end < 0 ? undefined : end)
    .filter((it) => !it.getFileName()?.startsWith("node:"));
  return withoutDriver(own);
}

/** An async function that is compiled to a generator is resumed by one or two functions of the compiler's. */
function withoutDriver(sites: Site[]): Site[] {
  const index = sites.map(isBuiltIn).lastIndexOf(true);
  const resumes = /^(next|throw)$/.test(sites[index]?.getFunctionName() ?? "");
  return resumes && sites.length - index <= 3 ? sites.slice(0, index) : sites;
}

export function isBuiltIn(site: Site): boolean {
  return site.getLineNumber() === null;
}

/** It is the same for all the sites of one function. */
export function functionOf(site: Site): string {
  return [site.getFileName(), site.getEnclosingLineNumber(), site.getEnclosingColumnNumber()].join(":");
}

/** Undefined if its text can't be had. */
export function placeOf(site: Site): Place | undefined {
  const [script, position] = [scriptOf(site), site.getPosition()];
  const lineStart = script?.lineStarts.get(site.getEnclosingLineNumber() ?? NaN);
  if (!script || lineStart === undefined) return undefined;
  const functionStart = lineStart + (site.getEnclosingColumnNumber() ?? 1) - 1;
  if (!script.places.has(position))
    script.places.set(position, placeAt(script.source, functionStart, position));
  return script.places.get(position);
}

function scriptOf(site: Site): Script | undefined {
  // Only the hash tells apart the versions of a file that was loaded again. Node 18 has none.
  const [file, hash] = [site.getFileName() ?? "", (site as Partial<Site>).getScriptHash?.() ?? ""];
  const key = hash || file;
  if (!scripts.has(key)) {
    if (scripts.size >= MAX_SCRIPTS) scripts.delete(scripts.keys().next().value as string);
    scripts.set(key, readScript(file, hash));
  }
  return scripts.get(key);
}

function readScript(file: string, hash: string): Script | undefined {
  for (const read of [fromInspector, fromFile]) {
    try {
      return read(file, hash);
    } catch {
      // Node may be built without the inspector, or forbid either.
    }
  }
  return undefined;
}

/** Undefined unless it has the very text that runs. */
function fromFile(file: string, hash: string): Script | undefined {
  const text = readFileSync(file.startsWith("file:") ? new URL(file) : file, "utf8");
  // Node takes the byte order mark off some kinds of module.
  const source = [text, text.replace(/^\ufeff/, "")].find(
    (it) => createHash("sha256").update(it).digest("hex") === hash,
  );
  return source === undefined ? undefined : scriptAt(source, 0, 0);
}

/** A loader may have compiled the file, so only V8 has the text that runs. A local session answers at once. */
function fromInspector(file: string, hash: string): Script | undefined {
  const { Session } = createRequire(process.execPath)("node:inspector") as typeof import("node:inspector");
  const [session, urls] = [new Session(), [file, pathToFileURL(file).href]];
  let found: { scriptId: string; startLine: number; startColumn: number } | undefined;
  let source: string | undefined;
  session.connect();
  session.on("Debugger.scriptParsed", ({ params }) => {
    if (hash ? params.hash === hash : urls.includes(params.url)) found = params;
  });
  session.post("Debugger.enable");
  if (found) {
    const { scriptId } = found;
    session.post("Debugger.getScriptSource", { scriptId }, (error, answer) => {
      if (!error) source = answer.scriptSource;
    });
  }
  session.disconnect();
  return found && source !== undefined ? scriptAt(source, found.startLine, found.startColumn) : undefined;
}

function scriptAt(source: string, startLine: number, startColumn: number): Script {
  const lineStarts = new Map([[startLine + 1, -startColumn]]);
  for (const end of source.matchAll(/\r\n|[\r\n\u2028\u2029]/g))
    lineStarts.set(startLine + 1 + lineStarts.size, end.index + end[0].length);
  return { source, lineStarts, places: new Map() };
}
