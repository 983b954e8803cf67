# Room on a radio's downlink after groups of three

## Problem

Real `brigade` runs gave radios a submit-to-shown p99 of 2.8 to 3.8 s, against 2.1 s for 0.3.0, and 12.45 wire bits per update against 12.05.

## The second standby

A radio monitored its second standby as a partner. That post sent it a heartbeat, a notice or an acknowledgement every 100 ms, each in a datagram
of its own. It now sends every 500 ms while the radio's relay is healthy, as the second hub did in 0.3.0.
