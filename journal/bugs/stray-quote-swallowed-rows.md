# Two stray quotes swallowed the rows between them

Some SMS gateways write a message's text without escaping it. One text began with a quote, a later one ended with a quote, and five rows became one. Four edges were lost, and `--rejects` showed nothing.

**Found by** a tester, on real processes.

**Cause.** That is valid CSV.

**Fix.** The reading stops if at least two of a row's lines would be rows by themselves. One is not enough, since a true note in the first column leaves both numbers on its last line.
The lines are not simply taken as rows, because anybody could then add edges by sending a text. `--no-quotes` lets the user say that they are.

**Test.** `OrdinaryFilesTest.aStrayQuoteCannotSwallowRows`.
