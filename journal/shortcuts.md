# Steps in a row take a shortcut

## The problem
A workflow of five empty steps took three to four times the function's CPU of a bare handler that writes the same records. The target was twice the steps for a core, in both SDKs.
[An earlier round](cost-of-a-workflow.md) had found the profile flat.

A step that simply follows another went through all that races, cancels and twins need: nine maps, a heap, and three turns of the replay.

## The shortcut
While nothing else is pending, a step is claimed, called and recorded by its usual code, but its records are only set aside. Anything else makes the run *leave*: it adds those records to the history, and the replay goes through the steps as a later run would.
So there is no second set of rules, and the same records are written. Each append still has its condition, which shows that nothing has come between.

| the run leaves when | |
| --- | --- |
| the code does anything but begin one step, or return a plain value | a wait, a patch, an inner step, a second branch, a checkpoint, or a result that a parent or an untaken signal concerns |
| the log has news | Any refused or duplicate append, and any read. A signal during a step thus costs one more refused append than before, at most. |
| a step fails, lacks a place, or is late | |

It isn't taken after a cancel, with an open timer, by the first step after a wait or a patch, or for `apply`.

| option | verdict |
| --- | --- |
| A second, smaller engine for sequential workflows | It would be faster still, but every rule of claims would exist twice in each SDK. |
| Always leaving before the result | It is simpler, but going through five steps costs Python about a third of what it had saved (reasoned from the profile). |
| No promise hook in Node | It gains 4% (measured). A recorded failure would end the process, as before. |
| One connection for all of Python's threads | See below. |
