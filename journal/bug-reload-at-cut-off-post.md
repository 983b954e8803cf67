# The manual promised a reload over plain HTTP that the console avoids

**Found by** an independent test of the clients.

**How it showed.** Without a service worker, a console that had moved to a cut-off post was reloaded from its lost first
post, which failed.

**Cause.** The page loads itself from another post only if that post's picture is current, because loading discards the
picture and tracks could go back. The manual omitted that condition.

**Fix.** The manual states it, and names **Link**. The behaviour is unchanged, since no track may go back.

**Test.** None, because no code changed.

**Cost.** None.
