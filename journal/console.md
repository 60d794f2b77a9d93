# The web console

## The problem
In a trial beside Temporal and Restate, a stuck workflow could only be found and explained from the command line, by someone who knew its flags. [The guide](../docs/console.md) has what was built.

## The library
| option | for | against |
| --- | --- | --- |
| React or Preact from npm, bundled at build time | Templates are type-checked. | Building the server would need Node and a second registry. |
| Debian's packages | They come as all other libraries do. | Debian 12 has Preact 8 and Vue 2.6, which get no more fixes. Its React needs a compiler for JSX. |
| **Preact and htm, copied into the repository, as plain modules** | 17 KB, and the browser runs the source as it is. | Templates aren't type-checked, though the rest is, from its comments. |

`package.json` pins both, and the linter compares the copies with those. The formatter takes a line break in a template for a space and htm drops it, so the templates go through a function that makes htm agree.

## Reaching a cluster
Browsers refuse Ed25519 certificates, so something on the operator's machine has to end TLS. Forwarding a port would have needed an engine's HTTP address, which no client knows, and would have died with that engine.
`metalog console` is an ordinary client that passes each request on as a `Call`. So it takes the usual options, and fails over.

It could have added its token to every request, but then any user of the machine would have had that token's rights. It could have printed the token in the link, but terminals and browsers keep links. So the link has a random key that dies with the process.
A browser's command line is public, so the command opens none when it has a key.

## Other pages
With tokens there is nothing to forge, since no cookie is used. Without them, the API refused every request of a web page. It now takes those with the header `Metalog-Console`, which a browser lets another origin send only after a preflight that always fails.
The plan also demanded `Sec-Fetch-Site: same-origin`, but that adds nothing, and browsers leave it out over plain HTTP beyond loopback. A page that points its own name at the engine has the same origin, so the header counts only with `localhost` or an IP address as the host.

The content security policy requires Trusted Types and allows none, so a slip that turned a record into HTML would throw.

## Smaller choices
- **The timeline's axis is logarithmic in each gap between events.** On a linear one, a wait of three days makes every step a dot.
- **Rates are differences of two statuses.** Each engine has its own metrics, and a browser can't reach them all. So the page has appends, which the sequencers count, and no reads.
- **Queues and keys are found among the held tags,** since nothing else lists them. That walk isn't repeated, and only the visible rows are read again.
- **Large whole numbers keep their digits,** and a signal's value is sent as it was typed. `JSON.parse` alone would have shown another order number.

## Figures
Measured once, with 100,000 unfinished workflows, and the cluster and Chromium on the same three cores of a busy machine. From opening the address to seeing the row, a customer's workflows took 1.1 s, which includes
the engine's first loading of its table, and the retrying ones 0.6 s. Queues and State took 5.4 s with no prefix, because they walk over the workflows' tags too. An index of queues would end that.

## A second reader's trial
A model that wrote none of it had 100,000 shipments of 500 customers, and used only the console. A label and the tab "Retrying" found one customer's stuck shipment in 0.8 s, its page named the step and the carrier's error, and a retry ended it.
A failed one was restarted and signalled in the same way. Queues took 14 s on the busy machine (measured), and past 200,000 workflows it would have missed queues. The pages now walk six shares of the shards at once, and Queues counts only queues against that limit.
A filter in storage would have saved little, since the time goes to the browser's round trips.
