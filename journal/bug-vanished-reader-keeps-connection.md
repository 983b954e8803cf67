# A vanished reader kept its connection

**Found by** the independent test of the operator's tools.

**How it showed.** A TAK client and an HTTP stream still had their connections 600 s after their address had stopped
answering.

**Cause.** Linux sends no keepalive while data is unacknowledged, and the few updates did not fill the socket buffer.

**Fix.** `RetransmissionMonitor` reads the kernel's retransmission counts every 10 s, and closes a connection whose
count has not been reset for twelve polls. `TCP_USER_TIMEOUT` would need Netty's native transport for all listeners.

**Test.** `RetransmissionMonitorTest`.

**Cost.** Two threads that read `/proc/net/tcp*`. A reader must reconnect after an outage of two minutes.
