// A workflow's `key` begins with its cluster's name, so that two clusters' steps have different keys.
import { type Content, encode } from "./values.js";

/** Encodes an input at once. The name is known only once an engine has answered, so the key is added then. */
export function awaitingName({ key: own, ...rest }: Content): (clusterName: bigint) => string {
  const begun = encode(rest).slice(0, -1);
  return (clusterName) => {
    const key = clusterName ? [`$cluster/${clusterName.toString(16)}`, own].filter(Boolean).join("/") : own;
    return key === undefined ? `${begun}}` : `${begun},${encode({ key }).slice(1)}`;
  };
}

export function hasOwnKey({ key }: Content): boolean {
  return key !== undefined && !(typeof key === "string" && /^\$cluster\/[^/]*$/.test(key));
}
