# An unexpected error left a post half dead

**Found by** the independent review of the code. No input is known that causes such an error.

**How it showed.** With an injected error, an event loop ended while the process kept running, a periodic task never ran
again, and a request got no answer. A feed counted an error of its own code without logging it.

**Cause.** Netty's loops, scheduled tasks and futures keep an error in a future, which nothing read.

**Fix.** An error that ends an event loop ends the process with status 1. A periodic task logs its error and runs again,
a request gets 500, and a feed logs the error and continues with the next message or connection attempt. These do not
end the process, because one message could then stop every post that receives it.

**Wrong guess.** A full heap was never swallowed, because the JVM exits for it. A lack of direct memory or threads was.

**Tests.** `InternalErrorApiTest` and `PolledFileTest`.

**Cost.** None.
