# Every call of the API passes one admission

## The problem
The log's own requests are admitted by tenant: for files, memory and rate. The newer routes each missed some of that, and testers found six ways for one tenant to take an engine from the others.
[Lists and restarts](bugs/quotas/api-calls-swell-engines.md) took an engine to 1,000 MiB, and [marked calls](bugs/security/marked-api-calls-lock-tenants-out.md) took all its files.

## The rule
`http::Intake` stands before every handler, for HTTP and for a `Call`. `needs.cc` says what each path needs, and a path that it doesn't know gets the strictest rule.

1. A call with a mark reserves the two files of its session.
2. A call that works under the dispatchers' session first reads the tail under its own token, which meets its tenant's rate.
3. A call that gathers reserves a fixed estimate of that. If there is no room it waits behind its tenant's others, for at most half of its timeout.

## The choices
Only the chosen column was built, so the rest is reasoning.

| question | chosen | not chosen |
| --- | --- | --- |
| What is reserved? | An estimate, before the handler runs. | The bytes that it really reads. A burst would be admitted whole before any call had grown, and then most would fail halfway. |
| Wait or refuse? | Wait. | Refusing at once. A thousand small transactions would be refused for memory that they never use. |
| How many lines? | Four: reads of keys, commits, lists, and the rest. | One. Lists need every shard, so with one shard down they would hold up all transactions. |
| What if the caller goes? | A call in the line leaves it. One that has begun keeps its memory until its handler ends. | Giving the memory back. Reads can't be taken back, so a caller that begins and withdraws would have no bound. |

## Costs and limits
- Lists and the calls on schedules, functions and limits take one more read of the tail.
- Calls on one key, on queues and locks, and the log's own routes never wait here.
- Transactions that are stuck on a dead shard can fill their tenant's share, which is about 400 of two keys by default. Its other transactions then wait too. About ten tenants with stuck commits, or six with stuck restarts, hold up everyone's large calls of that kind. [Small ones have a reserve](bugs/security/stuck-tenants-hold-up-everyones-transactions.md).
- The estimates aren't upper bounds. A list reads 32 histories at once, and each may have a result of 1 MiB.
