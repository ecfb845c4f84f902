# One spelling of a number

**Problem.** Files, Kafka and Python save `+52 1 55 2618 9501` as `525526189501`, and drop the 0 of `+44 020 7946 0958`. Questions, lists, cases and erasures took digits as they stood, each with checks of its own, so [they missed such people](bugs/another-spelling-was-missed.md) without a word. The command's code could not be used by the node, or the node's by the command.

## Where the function lives

The readers of numbers and of a list's file moved to the module `reading`, below both. `NumberingPlan.saved` is the one function. Python cannot call it, so `spellings.tsv` holds both to the same results.
We also gave both 295,363 random numbers, most of them with a prefix to drop. One was saved as two different numbers, a Korean one behind a carrier's code. Python refused 3,408 that the command takes. But it respelt 41,272 invalid ones that the command rejects, and our first `saved` left those alone, so a question would still have missed them. It now falls back on lengths, as Python does.

## What a request's digits mean

A batch over HTTP is saved as it stands, and ids need not be telephone numbers. So the graph may hold either spelling, or both.

| Option | Verdict |
|---|---|
| Respell every request's digits | What is stored under the old digits could be neither asked for nor erased |
| Respell batches too | It changes the ids of graphs that are stored already, and merges pseudonyms |
| Answer for whichever spelling has contacts | The reply would name another number than the request, and an erasure could take somebody who was not named |
| Check in each client | That was the state before, and HTTP and the console had no check |
| A parameter that says "exactly these digits" | Older nodes refuse unknown parameters, and naming both spellings does the same job |
| **The node refuses when the request would miss** | One check serves every interface, and all stored ids stay in reach |

A question fails only on evidence: the digits have no contacts, and the other spelling has. Digits that an earlier release put on a list or into a case are answered as they stand, or one of them would keep the console from showing the whole list. Lists and cases are about future calls too, so they fail unless the digits themselves are in the graph.

We first meant to refuse an erasure before it is made. But the old digits may be on a list or in a note, and one refused request would stop a long file. So the digits are always erased, and the reply is a conflict if that may not have been enough. That includes the case in which neither spelling has contacts, since the other may be in an alert, in the days, or in a batch that T has not reached. The command sends both spellings of a number in one request, and goes on after a conflict.

A tester then found that this refused nearly every long list of pseudonyms, since about one random id of 15 digits in 550 has another spelling. Asking for evidence everywhere would have let old digits onto a list before their first call. So the stricter rule now holds only if every number of the request is a telephone number, which a list of pseudonyms practically never is. A lone pseudonym can still be refused by that chance.

## Cost

Asking libphonenumber about every number of a look-up would have been slow, and the made-up numbers of the reference topology have wrong lengths, which is what used to send a number there. So `saved` first matches the library's own pattern of national prefixes, and `SpellingsTest` checks on 200,000 random numbers that this test passes over none that files respell. It takes 0.1 µs for most numbers and 0.3 µs for Brazil's, on a busy machine.
