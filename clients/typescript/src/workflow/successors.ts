// A restore ends a client for good, since its user may have old numbers. But none are kept from one run, or
// one call from outside, to the next. So later ones use a successor.
import { type Client, successorOf } from "../client.js";
import { hasCode } from "../errors.js";

const successors = new WeakMap<Client, Client>();

export function current(users: Client): Client {
  return successors.get(users) ?? users;
}

export async function withCurrent<T>(users: Client, work: (client: Client) => Promise<T>): Promise<T> {
  const client = current(users);
  try {
    return await work(client);
  } catch (error) {
    await replaceIfRestored(users, client, error);
    throw error;
  }
}

export async function replaceIfRestored(users: Client, client: Client, error: unknown): Promise<void> {
  if (!hasCode(error, "restored")) return;
  // The error may be that of another client, which a step uses.
  const isItsOwn = await client.tail().then(
    () => false,
    (refusal: unknown) => hasCode(refusal, "restored"),
  );
  if (isItsOwn && current(users) === client) successors.set(users, successorOf(client));
}
