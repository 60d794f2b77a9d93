# Where two pages of the manual disagreed
A model that listed every promise of 0.4.0 found 17 places where pages contradicted each other. Each was compared with the code. The rule was that the stronger promise stands unless it can't be kept.

| subject | what was settled |
| --- | --- |
| Bringing nodes back "always ends" an outage. | It stands. `different-bad-blocks-in-open-segments-stop-a-shard` was a bug against it, and is fixed. |
| A removed step halts, or runs again under a new key. | It halts. Every call now has a claim, and the weaker sentence has gone. |
| The longest `retention.ids` applies, or the leader's. | The longest should. `shorter-window-of-ids-applies-unnoticed` was the bug, and is fixed. |
| A reused ID fails for the window, or for longer too. | For at least the window. Storage drops IDs in bulk, so an exact end would need a time for each ID. A late refusal has no effect. |
| A repeat's answer always tells what happened. | That can't be kept once the record has been trimmed, since nothing is left to compare. The page says so. |
| The backup's default rate. | Each text had half of the rule, and now has all of it. |
| Metrics show no tags. | True with tokens. Without them, whoever reaches `/metrics` may read every tag anyway. |
| Holding needs the right to append. | A signal may also hold a new tag, or one that came before its start would be lost. |
| `$workflows/` shows no data. | It stands, and the engine withholds it. |
| Who needs admin for a schedule. | A token that names a tenant, as the code has it. |
| A workflow's states. | There are six. `halted` is a list's filter, and an `unstarted` tag is no workflow yet. |
| An outage "deletes nothing". | That is true of `retention.age`. `retention.size` exists to bound the disk, and stopping it would spread one shard's outage to all. |
| A scan past a shard that is down. | The stronger stands: it goes on while it has the next number. |
| `follow` retries through any outage. | C++'s `for_each_page` still returns the error. It blocks, and nothing but its visitor can stop it, so a retry without end would leave a program no way out. Programs of 0.4.0 rely on the return. |
| A stopping node waits until its shards have other primaries. | For 2 s at most. Without a majority of the sequencers it would never stop. |
| One spare node is enough. | Only if it wouldn't crowd a domain, since that would break the promise about domains. The page says where to put it. |
| Which release was measured. | Each figure names its own. |
