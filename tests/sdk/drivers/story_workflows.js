// The stories' workflows, under the names that story_workflows.py gives them.
import { workflow } from "metalog";

export async function echo(_, value) {
  return value;
}

export function parent(context, child) {
  return context.child(child, 0);
}

export function payment(context, order) {
  return context.signal(order.to, "deposit", order.amount);
}

export async function account(context, state) {
  for (let amount; (amount = await context.waitFor("deposit"));) {
    [state.sum, state.count] = [(state.sum ?? 0) + amount, (state.count ?? 0) + 1];
    if (state.count % state.every === 0) return new workflow.Checkpoint(state);
  }
  return state.sum;
}

export async function answering(context, senders) {
  for (let n = 0; n < senders; n++) await context.signal(await context.waitFor("deposit"), "booked");
}

export async function rounds(context, [events, ...later]) {
  await context.step("filler", () => "x".repeat(5000));
  const values = [];
  for (const event of events) values.push(await context.waitFor(event));
  return later.length > 0 ? new workflow.Checkpoint(later) : values;
}

export async function twice_round(_, round) {
  return round < 2 ? new workflow.Checkpoint(round + 1) : round;
}
