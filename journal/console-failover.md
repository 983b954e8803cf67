# Console: failover and reload

The console needed 7 s to leave a paused post: two status requests with a fixed timeout of 3 s. After
a move, a reload asked the dead post for the page and ended on the browser's error page.

## When to move

| Option | Result |
| --- | --- |
| A fixed timeout of under 1 s | Not built: it fails every request on a link with a longer round trip |
| The status twice a second | Not built: it doubles the largest periodic response |
| A health check between two statuses, and a race once a response is overdue (chosen) | See below |

An overdue request is not aborted. The other posts are asked too, and the console moves only if one
of them answers while its own post still does not. The threshold follows the slowest recent response.

With five posts over TLS in network namespaces, on a machine with a load average of about 25, eight
pauses took 1.20, 1.43, 1.43, 1.51, 1.57, 1.59, 1.61 and 1.75 s from SIGSTOP to the new post's name.
With Chromium's emulation of 256 kbit/s and latencies of 0.6, 1.5, 3, 0.1 and 2.5 s, for 10 s each,
the console did not move.

## Reloading without the first post

| Option | For | Against |
| --- | --- | --- |
| HTTP caching | No code | A reload always revalidates the document |
| Navigate to the new post after every move | Works everywhere | Interrupts the picture, loses trails and input, and puts the token in a URL |
| A service worker with a copy of the files | The page stays | Needs a secure origin, and still asks the first post for updates |

The service worker is the normal case. Navigation remains for what it cannot do: an insecure origin,
a revoked first post, and a content security policy that lacks a needed URL. The log of takeovers is
in session storage, so after a navigation it is rebuilt from the current grants only.

The worker renews all files in one step before a page load, and serves from its copy. Trying the
network first for each file would wait once per file for a paused post, and could mix two versions.

## Firefox

Playwright drives Debian's Firefox 153 through WebDriver BiDi. Versions 1.65.2 and 1.66.1 fail on
`emulation.setMediaFeaturesOverride`; 1.63.0 works. Headless Firefox has no WebGL without an X display.
